package tree

import "sync"

// sparePages holds pages whose arrays can be decoded into again. The bytes that their texts referred to are
// never reused, so entries stay valid. Whether a page is reused changes no reply, write or price.
var sparePages = sync.Pool{New: func() any { return new(page) }}

// releaseChildren gives up every loaded page under p.
func (p *page) releaseChildren() {
	for i := range p.children {
		if loaded := p.children[i].loaded; loaded != nil {
			p.children[i].loaded = nil
			loaded.releaseChildren()
			sparePages.Put(loaded)
		}
	}
}
