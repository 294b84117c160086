package server

import (
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"syscall"
)

// cacheIsOffHeap reports whether Pebble takes its cache and write buffers from C's
// allocator. It does if a C compiler was at hand when the program was built.
func cacheIsOffHeap() bool { return builtWith("CGO_ENABLED", "1") }

func builtWith(setting, value string) bool {
	build, known := debug.ReadBuildInfo()
	return known && slices.Contains(build.Settings, debug.BuildSetting{Key: setting, Value: value})
}

// UseOneArena starts the program again in the same process, if that is what it takes
// to give C's allocator a single arena. Call it before anything else.
//
// By default glibc gives each thread an arena, and what is freed in one is of no
// use to another. Goroutines move between threads, so in time Pebble's cache holds
// nearly twice its size. Short of calling C, only the environment can say otherwise,
// and glibc reads that as the program starts.
func UseOneArena() {
	const setting = "MALLOC_ARENA_MAX"
	if _, chosen := os.LookupEnv(setting); chosen || runtime.GOOS != "linux" || !cacheIsOffHeap() {
		return
	}
	if program, err := os.Executable(); err == nil {
		_ = syscall.Exec(program, os.Args, append(os.Environ(), setting+"=1")) // a failure costs only memory
	}
}
