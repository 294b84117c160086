// Package api is the HTTP interface of a node as seen from outside: the shape
// of its replies, a client, and a survey that asks every node at once.
//
// A survey always ends in bounded time, and names each node that did not
// answer. Nothing here keeps state between calls but idle connections.
//
// It imports node, gateway and the packages below them, for their status types.
package api
