package kv

import (
	"bytes"
	"testing"
)

func TestABoardIsBoundedAndKeepsOrder(t *testing.T) {
	b := NewBoard(nil, nil)
	serve := func(req Request) []byte {
		result, _ := b.Serve(nil, &req, 1, 0, func(uint32) {})
		return result.Reply
	}
	topics := []Topic{PlainChannel + "a", AnyPattern, ShardChannel}
	after := MarkOf(serve(LookForMessages("", topics)))
	const posts, size = 200, 100 << 10
	for i := range posts {
		serve(Post([]Topic{PlainChannel + "a", PlainChannel + "b", ShardChannel}[i%3], bytes.Repeat([]byte{byte(i)}, size)))
	}
	if reply := serve(LookForMessages(after, topics)); !bytes.Equal(reply, errorReply(errFallenBehind)) {
		t.Fatalf("a look from before the oldest message got %.40q", reply)
	}
	after = leadersMark(0, 1, uint64(posts-len(b.all)))
	var got []byte
	for reply := serve(LookForMessages(after, topics)); Takers(reply) > 0; reply = serve(LookForMessages(after, topics)) {
		if len(reply) > maxFetchedBytes+2*size {
			t.Fatalf("a reply has %d bytes", len(reply))
		}
		for m := range MessagesIn(reply) {
			got, after = append(got, m.Text[0]), m.Mark
		}
	}
	for i, number := range got {
		if int(number) != posts-len(got)+i {
			t.Fatalf("got %v; want the newest, each once and in order", got)
		}
	}
	if kept := len(got) * size; kept > boardBytes || kept < boardBytes-2*size {
		t.Errorf("the board kept %d bytes", kept)
	}
	if b.Trim(boardTTLMilli + 1); b.bytes != 0 || len(b.byTopic) != 0 {
		t.Errorf("%d bytes have outlived their time", b.bytes)
	}
}

func TestAFullDiskRefusesPostsBeforeDeletions(t *testing.T) {
	if post := Post(PlainChannel+"news", nil); post.Growth() == Removes {
		t.Error("a post may use the space that is kept for deletions")
	}
}
