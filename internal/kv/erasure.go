package kv

import "bytes"

// A post passes through the log, but its texts stay in memory. What a disk gets of it is erased: the texts are zeros, and
// each topic's kind is marked. Its size is the same. A machine is only ever given that form, so the data does not depend on
// which form a replica had. A board that has only that form closes the subscribers who have yet to get the message.

// erasedBit marks the kind of an erased message's topic. No kind has it.
const erasedBit = 0x80

// Erase removes the texts from a post, in place.
func (r *Request) Erase() {
	_, rest := cutItem(r.Body)
	for len(rest) > 0 {
		var topic, text []byte
		topic, rest = cutItem(rest)
		text, rest = cutItem(rest)
		if clear(text); len(topic) > 0 {
			topic[0] |= erasedBit
		}
	}
}

// Erased returns a copy of a post without its texts.
func (r Request) Erased() *Request {
	r.Body = bytes.Clone(r.Body)
	r.Erase()
	return &r
}

// readMessage takes a topic and a text as a post has them.
func readMessage(topic, text []byte) (_ Message, erased bool) {
	if topic[0]&erasedBit == 0 {
		return Message{Topic: Topic(topic), Text: bytes.Clone(text)}, false
	}
	return Message{Topic: Topic(append([]byte{topic[0] &^ erasedBit}, topic[1:]...))}, true
}

// sentTopic is the topic as a look's reply has it.
func (p *posted) sentTopic() Topic {
	if !p.erased {
		return p.Topic
	}
	return Topic([]byte{p.Topic[0] | erasedBit}) + Topic(p.Topic.Name())
}

// IsErased reports whether a message of a look's reply has been lost. Only a look for AnyPattern gets such a one, and only with the channel's name.
func (m Message) IsErased() bool { return m.Topic[0]&erasedBit != 0 }
