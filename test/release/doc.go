// Package release checks what is shipped: the archives, the Debian package, an install from Git, the compose
// file, the Kubernetes manifest and the Grafana dashboard. Its tests need Linux and root, and so have a tag:
//
//	go test -tags release ./test/release
//
// They run in namespaces of their own, with no outside network, and leave the machine as they found it.
// They use no container engine. The manifests' own commands run as processes, each with a network, a root
// directory and a user like those of its container. See docs/deploy.md for what that does not show.
package release
