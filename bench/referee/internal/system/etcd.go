package system

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/tarrow/holdfast/bench/referee/internal/fabric"
	"github.com/tarrow/holdfast/bench/referee/internal/history"
)

// Etcd drives cmd/etcdnode. It uses the bare gRPC stubs, because the stock
// client has a retry policy of its own and all systems must get the same one.
type Etcd struct {
	Bin                     string
	HeartbeatMs, ElectionMs int
	// Markers makes writes safe to retry: each is a transaction that also
	// creates a key named after the request ID, and does nothing if it exists.
	Markers bool
	// Multiplex shares one connection among all requests from a zone to a node.
	Multiplex bool

	nodes  []*Node
	mu     sync.Mutex
	shared map[route]*grpc.ClientConn
}

type route struct {
	from *fabric.Host
	to   *Node
}

func (e *Etcd) String() string {
	return fmt.Sprintf("etcd(%d/%dms,once=%t,mux=%t)", e.HeartbeatMs, e.ElectionMs, e.Markers, e.Multiplex)
}

func (e *Etcd) Multiplexed() bool { return e.Multiplex }

func (e *Etcd) Once() bool { return e.Markers }

func (e *Etcd) Setup(nodes []*Node, groups int, _ string) error {
	e.nodes, e.shared = nodes, map[route]*grpc.ClientConn{}
	return singleGroup(groups)
}

func (e *Etcd) Argv(n *Node, firstBoot bool) []string {
	var members []string
	for _, m := range e.nodes {
		members = append(members, m.Name+"=http://"+m.PeerAddr)
	}
	return []string{e.Bin, "-name", n.Name, "-data", n.Dir, "-peer", n.PeerAddr, "-client", n.ClientAddr,
		"-http", n.HTTPAddr, "-members", strings.Join(members, ","), fmt.Sprint("-new=", firstBoot),
		fmt.Sprint("-heartbeat-ms=", e.HeartbeatMs), fmt.Sprint("-election-ms=", e.ElectionMs)}
}

func (e *Etcd) Status(ctx context.Context, n *Node) ([]GroupStatus, error) {
	return n.httpStatus(ctx)
}

func (e *Etcd) Routes(_ context.Context, n *Node) ([]int, error) { return []int{n.Index}, nil }

func (e *Etcd) Connect(ctx context.Context, from *fabric.Host, n *Node) (Conn, error) {
	cc, err := e.channel(route{from, n})
	if err != nil {
		return nil, err
	}
	c := &etcdConn{Etcd: e, cc: cc, kv: pb.NewKVClient(cc)}
	cc.Connect()
	for s := cc.GetState(); s != connectivity.Ready; s = cc.GetState() {
		if s == connectivity.TransientFailure || !cc.WaitForStateChange(ctx, s) {
			c.Close()
			return nil, fmt.Errorf("connection to %s is %s", n.Name, s)
		}
	}
	return c, nil
}

func (e *Etcd) channel(r route) (cc *grpc.ClientConn, err error) {
	if e.Multiplex {
		e.mu.Lock()
		defer e.mu.Unlock()
		if cc = e.shared[r]; cc != nil {
			return cc, nil
		}
		defer func() { e.shared[r] = cc }()
	}
	return grpc.NewClient("passthrough:///"+r.to.ClientAddr,
		grpc.WithContextDialer(r.from.Dial), grpc.WithNoProxy(), grpc.WithDisableRetry(),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1, MaxDelay: time.Second},
			MinConnectTimeout: time.Second,
		}))
}

type etcdConn struct {
	*Etcd
	cc *grpc.ClientConn
	kv pb.KVClient
}

func (c *etcdConn) Close() {
	if !c.Multiplex {
		go c.cc.Close() // it can block on a lossy link
	}
}

// Recover only needs to see traffic flow, since gRPC has cancelled the request.
func (c *etcdConn) Recover(ctx context.Context) bool {
	if c.Multiplex {
		return true
	}
	_, err := health.NewHealthClient(c.cc).Check(ctx, new(health.HealthCheckRequest))
	return err == nil
}

func (c *etcdConn) Do(ctx context.Context, r *Request) Reply {
	do := c.write
	if r.Kind == history.Get {
		do = c.get
	}
	// With this header, a member that knows no leader refuses at once.
	reply, err := do(clientv3.WithRequireLeader(ctx), r)
	if err == nil {
		reply.Outcome = history.OK
		return reply
	}
	st := status.Convert(err)
	switch known := rpctypes.Error(err); {
	case known == rpctypes.ErrNoLeader || known == rpctypes.ErrTooManyRequests:
		return Reply{Outcome: history.Refused, Err: st.Message()}
	case ctx.Err() != nil || st.Code() == codes.DeadlineExceeded:
		return Reply{Outcome: history.Unknown, Err: Timeout, Broken: true}
	case st.Code() == codes.Unavailable && !strings.HasPrefix(st.Message(), "etcdserver:"):
		return Reply{Outcome: history.Unknown, Err: "connection lost", Broken: true}
	}
	return Reply{Outcome: history.Unknown, Err: fmt.Sprintf("%.60s", st.Message())}
}

func (c *etcdConn) get(ctx context.Context, r *Request) (Reply, error) {
	return c.getAt(ctx, r.Keys[0], 0)
}

// getAt is a linearizable read. A counter's count is its key's version, which
// makes incr one write with no compare-and-set loop.
func (c *etcdConn) getAt(ctx context.Context, key string, revision int64) (Reply, error) {
	res, err := c.kv.Range(ctx, &pb.RangeRequest{Key: []byte(key), Revision: revision})
	if err != nil || len(res.Kvs) == 0 {
		return Reply{}, err
	}
	return Reply{Value: string(res.Kvs[0].Value), N: res.Kvs[0].Version}, nil
}

func (c *etcdConn) write(ctx context.Context, r *Request) (Reply, error) {
	op := put(r.Keys[0], r.Value)
	op.GetRequestPut().PrevKv = r.Kind == history.Incr
	if r.Kind != history.Assign && !c.Markers {
		res, err := c.kv.Put(ctx, op.GetRequestPut())
		return Reply{N: res.GetPrevKv().GetVersion() + 1}, err
	}
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{op}}
	if r.Kind == history.Assign {
		txn.Compare = []*pb.Compare{holds(r.Keys[0], r.Expect[0]), holds(r.Keys[1], r.Expect[1])}
		txn.Success = append(txn.Success, put(r.Keys[1], r.Value))
	}
	if !c.Markers {
		res, err := c.kv.Txn(ctx, txn)
		return txnReply(r, res), err
	}

	marker := "once/" + r.ID
	txn.Success = append(txn.Success, put(marker, "1"))
	txn.Failure = []*pb.RequestOp{put(marker, "0")}
	res, err := c.kv.Txn(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{holds(marker, "")},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(marker)}}}},
	})
	if err != nil {
		return Reply{}, err
	}
	if res.Succeeded {
		return txnReply(r, res.Responses[0].GetResponseTxn()), nil
	}
	// An earlier attempt was applied. Its marker says how it went, and when.
	first := res.Responses[0].GetResponseRange().Kvs[0]
	if r.Kind == history.Incr {
		return c.getAt(ctx, r.Keys[0], first.ModRevision)
	}
	return Reply{N: int64(first.Value[0] - '0')}, nil
}

func txnReply(r *Request, res *pb.TxnResponse) Reply {
	if !res.GetSucceeded() {
		return Reply{}
	}
	if r.Kind == history.Incr {
		return Reply{N: res.Responses[0].GetResponsePut().GetPrevKv().GetVersion() + 1}
	}
	return Reply{N: 1}
}

func put(key, value string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte(value)}}}
}

// holds compares a key with a value; "" means absent.
func holds(key, value string) *pb.Compare {
	if value == "" {
		return &pb.Compare{Key: []byte(key), Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{}}
	}
	return &pb.Compare{Key: []byte(key), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(value)}}
}
