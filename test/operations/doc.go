// Package operations tests the operator's commands from outside, on clusters of
// real processes under load: status, doctor, history, membership changes,
// rolling restarts, TLS, backup and restore, and the dashboard in a browser.
//
// It holds only tests. The longer ones run when HOLDFAST_FULL=1.
package operations
