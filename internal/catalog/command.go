package catalog

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// Prepare returns the request for a command on the catalog.
func Prepare(words ...string) (kv.Request, error) {
	args := make([][]byte, len(words))
	for i, word := range words {
		args[i] = []byte(word)
	}
	request, refusal := kv.Prepare(args)
	if refusal != nil {
		return request, fmt.Errorf("the catalog takes no such command: %s", bytes.TrimSpace(refusal[1:]))
	}
	return request, nil
}

// ParseReply reads the reply to a command, in its RESP2 form. One that is an error is returned as an error.
func ParseReply(encoded []byte) (resp.Reply, error) {
	reply, err := resp.ReadReply(bufio.NewReader(bytes.NewReader(resp.Convert(nil, encoded, 2))))
	if err == nil && reply.Kind == resp.Error {
		err = errors.New(reply.Text)
	}
	return reply, err
}
