//go:build release

package release

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"
)

var staleNames = flag.Duration("stale-names", 3*time.Second, "how long a new pod's name still gives its old address")

type statefulSet struct {
	Kind string
	Spec struct {
		ServiceName string `yaml:"serviceName"`
		Replicas    int
		Template    struct{ Spec podSpec }
	}
}

type podSpec struct {
	Security struct {
		User  int `yaml:"runAsUser"`
		Group int `yaml:"runAsGroup"`
	} `yaml:"securityContext"`
	InitContainers []containerSpec `yaml:"initContainers"`
	Containers     []containerSpec
	Volumes        []struct {
		Name     string
		EmptyDir *struct{ Medium string } `yaml:"emptyDir"`
	}
}

type containerSpec struct {
	Command, Args []string
	Env           []struct{ Name, Value string }
	Mounts        []struct {
		Name     string
		Path     string `yaml:"mountPath"`
		ReadOnly bool   `yaml:"readOnly"`
	} `yaml:"volumeMounts"`
	Readiness struct {
		Get struct{ Path, Port string } `yaml:"httpGet"`
	} `yaml:"readinessProbe"`
}

// pod does for one pod of the manifest what a kubelet would.
type pod struct {
	*network
	spec                    podSpec
	name, fullName, address string
	running                 *process
	sidecars                []*process
}

// command returns the start of a command that runs in one of the pod's containers.
func (p *pod) command(c containerSpec) []string {
	var mounts, env []string
	for _, m := range c.Mounts {
		mounts = append(mounts, p.source(m.Name)+":"+m.Path+map[bool]string{false: ":rw", true: ":ro"}[m.ReadOnly])
	}
	for _, e := range c.Env {
		env = append(env, e.Name+"="+e.Value)
	}
	return p.container(p.name, fmt.Sprintf("%d:%d", p.spec.Security.User, p.spec.Security.Group), mounts, env)
}

// source returns the directory of a volume. One that the pod does not list is its claim.
func (p *pod) source(volume string) string {
	for _, v := range p.spec.Volumes {
		if v.Name == volume && v.EmptyDir != nil {
			return p.volume(volume+"-"+p.name, v.EmptyDir.Medium == "Memory")
		} else if v.Name == volume {
			return p.volume(volume, false)
		}
	}
	return p.volume(volume+"-"+p.name, false)
}

// create gives the pod an address, and starts its init container.
func (p *pod) create(address string) {
	p.address = address
	p.attach(p.name, address)
	first := p.spec.InitContainers[0]
	must(p.t, os.WriteFile(p.path(p.name), []byte(strings.Join(p.command(first), "\n")), 0o600)) // for testdata/kubectl
	p.running = background(p.t, p.name+"'s init container", append(p.command(first), first.Command...)...)
}

func (p *pod) start() {
	eventually(p.t, p.name+"'s init container", p.running.succeeded)
	p.startContainer()
	p.sidecars = nil
	for _, c := range p.spec.Containers[1:] {
		p.sidecars = append(p.sidecars, background(p.t, p.name+"'s sidecar", append(p.command(c), c.Command...)...))
	}
}

func (p *pod) startContainer() {
	args := append(p.command(p.spec.Containers[0]), "holdfast")
	for _, arg := range p.spec.Containers[0].Args {
		args = append(args, strings.ReplaceAll(arg, "$(POD_NAME)", p.name))
	}
	p.running = background(p.t, p.name+" at "+p.address, args...)
}

// remove deletes pods, all at once.
func remove(pods ...*pod) {
	var containers []*process
	for _, p := range pods {
		containers = append(append(containers, p.running), p.sidecars...)
	}
	pods[0].terminate(containers...)
	for _, p := range pods {
		p.detach(p.name)
		for _, v := range p.spec.Volumes {
			if v.EmptyDir != nil {
				must(p.t, os.RemoveAll(p.source(v.Name)))
			}
		}
	}
}

var errNotReady = errors.New("it is not ready")

func (p *pod) ready() error {
	probe := p.spec.Containers[0].Readiness.Get
	client := http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	reply, err := client.Get("http://" + p.address + ":" + probe.Port + probe.Path)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reason, _ := io.ReadAll(reply.Body); reply.StatusCode != http.StatusOK {
		return fmt.Errorf("%w: %s", errNotReady, reason)
	}
	return nil
}

// bringUp starts pods before their names lead to them, and waits until they are ready.
func bringUp(pods ...*pod) {
	for _, p := range pods {
		p.start()
	}
	time.Sleep(*staleNames)
	published := time.Now()
	for _, p := range pods {
		p.publish(p.fullName, p.address)
	}
	for _, p := range pods {
		eventually(p.t, p.name, p.ready)
	}
	pods[0].t.Logf("%d ready %s after the names were right", len(pods), time.Since(published).Round(time.Millisecond))
}

func createPods(t *testing.T) (pods []*pod) {
	var set statefulSet
	for documents := yaml.NewDecoder(bytes.NewReader(read(t, source(t, "deploy/kubernetes/holdfast.yaml")))); set.Kind != "StatefulSet"; {
		must(t, documents.Decode(&set))
	}
	n := newNetwork(t)
	t.Setenv("PATH", source(t, "test/release/testdata")+":"+os.Getenv("PATH"))
	t.Setenv("PODS", n.dir)
	t.Setenv("REPLICAS", fmt.Sprint(set.Spec.Replicas))
	for i := range set.Spec.Replicas {
		name := fmt.Sprint("holdfast-", i)
		p := &pod{network: n, spec: set.Spec.Template.Spec, name: name, fullName: name + "." + set.Spec.ServiceName + ".stores.svc.cluster.local"}
		p.create(n.newAddress())
		pods = append(pods, p)
	}
	return pods
}

func refused(t *testing.T, reason string, args ...string) {
	t.Helper()
	if output, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err == nil || !strings.Contains(string(output), reason) {
		t.Fatalf("%q gave %v and %q, want a refusal with %q", args, err, output, reason)
	}
}

func TestTheStatefulSetKeepsItsDataWhileItsPodsAreReplaced(t *testing.T) {
	pods, found := createPods(t), source(t, "deploy/kubernetes/found")
	first := pods[0]
	run(t, found)
	bringUp(pods...)
	refused(t, "has been founded", found)
	load := startLoad(t, first.source("config")+"/password", first.fullName+":6379", pods[3].fullName+":6379")
	load.served("the start", noOutage)

	for _, p := range slices.Backward(pods) {
		remove(p)
		p.create(p.newAddress())
		bringUp(p)
	}
	load.served("a rolling restart", noOutage)

	free := first.newAddress()
	for _, p := range slices.Backward(pods) {
		left := p.address
		remove(p)
		p.create(free)
		bringUp(p)
		free = left
	}
	load.served("a rolling restart in which each pod takes the last one's address", noOutage)

	remove(first)
	must(t, os.RemoveAll(first.source("data")))
	first.create(first.newAddress())
	bringUp(first)
	load.served("a lost volume", noOutage)

	// With two pods away, the other three recover only if their seals have outlived their containers.
	remove(pods[3:]...)
	for _, p := range pods[:3] {
		p.crash(p.running)
	}
	for _, p := range pods[:3] {
		p.startContainer()
	}
	load.served("a crash of three containers, with two pods away", outage)

	remove(pods[:3]...)
	free = pods[len(pods)-1].address
	for _, p := range pods {
		left := p.address
		p.create(free)
		free = left
	}
	bringUp(pods...)
	load.served("new pods all at once, at each other's addresses", outage)
	run(t, append(first.command(first.spec.Containers[0]), "holdfast", "compare")...)

	shell(t, `rm "$1"/*`, first.source("config"))
	refused(t, "holds data", found)
}

func TestPodsThatHaveAllLostTheirVolumesDoNotFormAnEmptyCluster(t *testing.T) {
	pods := createPods(t)
	run(t, source(t, "deploy/kubernetes/found"))
	bringUp(pods...)
	remove(pods...)
	for _, p := range pods {
		must(t, os.RemoveAll(p.source("data")))
	}
	for _, p := range pods {
		p.create(p.address)
		p.start()
	}
	time.Sleep(5 * time.Second)
	for _, p := range pods {
		eventually(t, p.name+" should wait", func() error {
			if err := p.ready(); !errors.Is(err, errNotReady) {
				return fmt.Errorf("its probe gave %v", err)
			}
			return nil
		})
	}
}
