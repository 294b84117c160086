// Package faulty runs the real server on a disk and clocks that the lab
// can break. They enter through the server's ordinary seams, so `serve` itself
// has no fault hooks, and nothing in a production configuration reaches them.
//
// It imports lab, server, node and storage/faultfs.
package faulty
