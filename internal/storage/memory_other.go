//go:build !linux && !darwin

package storage

func inMemory(string) bool { return false }
