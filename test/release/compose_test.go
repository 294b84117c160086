//go:build release

package release

import (
	"cmp"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

// project does for the compose file what an engine would.
type project struct {
	network  *network
	running  map[string]*process
	Services map[string]struct {
		Entrypoint, Command, Volumes, Profiles []string
		User                                   string
		Environment                            map[string]string
		Healthcheck                            struct{ Test []string }
	}
	Volumes map[string]struct {
		Options struct{ Type string } `yaml:"driver_opts"`
	}
}

func (p *project) volume(name string) string {
	if strings.HasPrefix(name, "./") {
		return source(p.network.t, "deploy/compose/"+name)
	}
	return p.network.volume(name, p.Volumes[name].Options.Type == "tmpfs")
}

// command returns a command that runs in a service's container. With no arguments it is the service's own.
func (p *project) command(name string, args ...string) []string {
	service := p.Services[name]
	var mounts, env []string
	for _, mount := range service.Volumes {
		parts := strings.Split(mount+":rw", ":")
		mounts = append(mounts, p.volume(parts[0])+":"+parts[1]+":"+parts[2][:2])
	}
	for name, value := range service.Environment {
		env = append(env, name+"="+value)
	}
	if args == nil {
		for _, arg := range slices.Concat(service.Entrypoint, service.Command) {
			args = append(args, strings.ReplaceAll(arg, "$$", "$"))
		}
	}
	return append(p.network.container(name, cmp.Or(service.User, imageUser), mounts, env), args...)
}

// up starts each service that has no profile and is not running, at a new address, and waits until all are healthy.
func (p *project) up() {
	for name, service := range p.Services {
		if service.Profiles == nil && p.running[name] == nil {
			address := p.network.newAddress()
			p.network.attach(name, address)
			p.running[name] = background(p.network.t, name, p.command(name)...)
			p.network.publish(name, address)
		}
	}
	for name := range p.running {
		check := p.command(name, p.Services[name].Healthcheck.Test[1:]...)
		eventually(p.network.t, name+"'s health check", func() error { return exec.Command(check[0], check[1:]...).Run() })
	}
}

func (p *project) remove(name string) {
	p.network.terminate(p.running[name])
	p.network.detach(name)
	delete(p.running, name)
}

func TestTheComposeFileKeepsItsDataWhileItsContainersAreReplaced(t *testing.T) {
	p := &project{network: newNetwork(t), running: map[string]*process{}}
	must(t, yaml.Unmarshal(read(t, source(t, "deploy/compose/compose.yaml")), p))
	run(t, "ip", "netns", "add", "found")
	run(t, p.command("found")...)
	p.up()
	load := startLoad(t, p.volume("secrets")+"/password", "n0:6379", "n3:6379")
	load.served("the start", noOutage)

	p.remove("n0")
	must(t, os.RemoveAll(p.volume("n0")))
	refused(t, "has been founded", p.command("found")...)
	if left := run(t, "ls", "-A", p.volume("n0")); left != "" {
		t.Errorf("a second founding wrote %q to a lost volume", left)
	}
	p.up()
	load.served("a lost volume", noOutage)

	for name := range p.running {
		p.remove(name)
	}
	must(t, os.RemoveAll(p.volume("seals")))
	p.up()
	load.served("down and up", outage)
	run(t, p.command("n0", "holdfast", "compare")...)
}
