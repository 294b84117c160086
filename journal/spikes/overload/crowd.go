// Crowd overloads five local nodes, whose client ports begin at 7400, with clients that retry at once.
// It prints the goodput of a thousand clients, then of the whole crowd, and how soon a few steady clients recover.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"time"
)

var (
	crowd   = flag.Int("crowd", 10000, "clients in the overload")
	timeout = flag.Duration("timeout", 500*time.Millisecond, "of one attempt")
	reads   = flag.Float64("reads", 0.8, "share of the requests")

	active, served, refused, unknown, lost, slowest, slowestSteady atomic.Int64

	nextPhase atomic.Pointer[chan struct{}]
)

const steadyClients, calmClients = 20, 1000

func main() {
	flag.Parse()
	nextPhase.Store(new(make(chan struct{})))
	for i := range *crowd {
		go client(i)
		if i%100 == 0 {
			time.Sleep(10 * time.Millisecond)
		}
	}
	run(calmClients, 1500*time.Millisecond)
	capacity := run(calmClients, 2*time.Second)
	slowest.Store(0)
	surge := run(*crowd, 8*time.Second)
	var recovery []int64
	for range 6 {
		run(steadyClients, 500*time.Millisecond)
		recovery = append(recovery, slowestSteady.Swap(0))
	}
	capacity = (capacity + run(calmClients, 2*time.Second)) / 2
	fmt.Printf("capacity %.0f surge %.0f%% refused %d unknown %d timeouts %d slowest %d ms; afterwards, each half second: %v ms\n",
		capacity, 100*surge/capacity, refused.Load(), unknown.Load(), lost.Load(), slowest.Load(), recovery)
}

func run(clients int, length time.Duration) (perSecond float64) {
	active.Store(int64(clients))
	close(*nextPhase.Swap(new(make(chan struct{}))))
	began, before := time.Now(), served.Load()
	time.Sleep(length)
	return float64(served.Load()-before) / time.Since(began).Seconds()
}

func client(number int) {
	for {
		conn, err := net.DialTimeout("tcp", fmt.Sprint("127.0.0.1:", 7400+number%5), *timeout)
		if err == nil {
			conn.(*net.TCPConn).SetLinger(0)
			use(conn, number)
			conn.Close()
		}
		lost.Add(1)
		awaitTurn(number)
	}
}

func awaitTurn(number int) {
	for int64(number) >= active.Load() {
		<-*nextPhase.Load()
	}
	if number < steadyClients {
		time.Sleep(10 * time.Millisecond)
	}
}

func use(conn net.Conn, number int) {
	replies, command := bufio.NewReaderSize(conn, 512), "AUTH password-of-the-crowd\r\n"
	for {
		began := time.Now()
		conn.SetDeadline(began.Add(*timeout))
		conn.Write([]byte(command))
		reply, err := replies.ReadString('\n')
		if err == nil && reply[0] == '$' && reply[1] != '-' {
			_, err = replies.ReadString('\n')
		}
		took := time.Since(began).Milliseconds()
		if slowest.Store(max(slowest.Load(), took)); number < steadyClients {
			slowestSteady.Store(max(slowestSteady.Load(), took))
		}
		switch {
		case err != nil:
			return
		case strings.HasPrefix(reply, "-UNKNOWN"):
			unknown.Add(1)
		case reply[0] == '-':
			refused.Add(1)
		case command[0] != 'A':
			served.Add(1)
		}
		awaitTurn(number)
		if command = fmt.Sprintf("GET %d\r\n", rand.N(10000)); rand.Float64() >= *reads {
			command = fmt.Sprintf("SET %d %0300d\r\n", rand.N(10000), number)
		}
	}
}
