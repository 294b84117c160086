//go:build !linux && !darwin

package storage

func inMemory(string) bool { return false }

func bootName() string { return "" }
