//go:build !linux && !darwin

package osfs

func InMemory(string) bool { return false }

func BootName() string { return "" }

// MemoryDir is unset: no directory here lives in memory by default.
const MemoryDir = ""
