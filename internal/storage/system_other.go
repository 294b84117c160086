//go:build !linux

package storage

// memoryDir is unset: no directory here lives in memory by default, so there is
// no seal unless the operator names a place for it.
const memoryDir = ""
