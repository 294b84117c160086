package api

import (
	"errors"
	"net/http"
)

// LeavesInDoubt reports whether a proposal that ended with an error may yet be granted: the node has said so, or gave no answer.
func LeavesInDoubt(err error) bool {
	_, answered := errors.AsType[*Refusal](err)
	return err != nil && !answered && !IsFinal(err) || RefusedWith(err, http.StatusGatewayTimeout)
}
