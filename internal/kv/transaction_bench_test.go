package kv

import (
	"fmt"
	"testing"
)

func BenchmarkTransaction(b *testing.B) {
	for _, count := range []int{2, 1000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			command := toArgs("SET", "{lisbon}driver:7", "trip:42")
			for b.Loop() {
				var t Transaction
				for range count {
					t.Queue(command)
				}
				t.Exec()
			}
		})
	}
}
