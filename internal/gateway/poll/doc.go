// Package poll is the kernel's side of serving many sockets from few threads: epoll on Linux, and kqueue on macOS.
//
// A socket is taken away from Go's own poller, and is then known by its descriptor. No call on it blocks.
// Events are edges: each says that something has changed, and is not repeated.
//
// It imports nothing of Holdfast's.
package poll
