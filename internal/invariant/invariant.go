// Package invariant stops a node whose own state contradicts itself. The other replicas
// carry on without it, whereas a node that went on might give a wrong answer.
//
// It imports no other package of the module.
package invariant

// Check panics with the description of the violation, unless the invariant holds.
// Never use it for what a client, a peer, a disk or an operator could get wrong.
func Check(holds bool, violation string) {
	if !holds {
		panic("broken invariant: " + violation)
	}
}
