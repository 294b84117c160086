package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
)

// clusterFlags say how to reach a running cluster.
type clusterFlags struct {
	Seed    []string `env:"HOLDFAST_SEED" placeholder:"ADDRESS" help:"The HTTP address of any node, or of several. Give this or --cluster."`
	Cluster string   `env:"HOLDFAST_CLUSTER" placeholder:"FILE" help:"The cluster file. It need not list the nodes that have joined."`
	// TLS hides the operator's password on the way; its cost was not measured. It is off because nodes serve
	// no TLS by default. Turn it on when they have --tls-cert. See journal/switches.md.
	TLS   bool   `name:"tls" env:"HOLDFAST_TLS" help:"The nodes serve TLS; trust the system's authorities."`
	TLSCA string `name:"tls-ca" env:"HOLDFAST_TLS_CA" placeholder:"FILE" help:"The nodes serve TLS; trust this authority."`
}

// silencePatience is how long a command waits for any node to answer. After that, the addresses or flags are likely wrong.
const silencePatience = 10 * time.Second

func (f clusterFlags) connectAs(user, password string) (*cluster.Config, *api.Client, error) {
	for began := time.Now(); ; time.Sleep(silencePatience / 50) {
		if config, client, err := f.discover(user, password); !errors.Is(err, api.ErrSilent) || time.Since(began) > silencePatience {
			return config, client, err
		}
	}
}

// inspect is connect for the commands that report on each node. They go on with a cluster file that no node has confirmed.
func (f clusterFlags) inspect() (*cluster.Config, *api.Client, error) {
	config, client, err := f.discover("", "")
	if errors.Is(err, api.ErrSilent) || errors.Is(err, api.ErrOtherFile) {
		err = nil
	}
	return config, client, err
}

func (f clusterFlags) discover(user, password string) (config *cluster.Config, _ *api.Client, _ error) {
	seeds, err := api.ParseSeeds(f.Seed)
	if err == nil && f.Cluster != "" {
		config, err = cluster.Load(f.Cluster)
	} else if len(f.Seed) == 0 {
		err = errors.New("give --seed, with the HTTP address of any node, or --cluster")
	}
	var trust *tls.Config
	if err == nil && (f.TLS || f.TLSCA != "") {
		trust, err = api.Trust(f.TLSCA)
	}
	if err != nil {
		return nil, nil, err
	}
	client := api.NewUserClient(user, password, trust)
	client.Authority = f.TLSCA
	config, err = client.Discover(context.Background(), config, seeds) // it takes a few seconds at worst
	return config, client, err
}

func (f clusterFlags) connect() (*cluster.Config, *api.Client, error) { return f.connectAs("", "") }

// privilegedFlags are for the commands that change a cluster or read its data.
type privilegedFlags struct {
	clusterFlags
	PasswordFile string `required:"" env:"HOLDFAST_PASSWORD_FILE" placeholder:"FILE" help:"Holds the nodes' password, or the password of --user."`
	User         string `default:"default" env:"HOLDFAST_USER" placeholder:"NAME" help:"A user of the nodes' users file."`
}

func (f privilegedFlags) connect() (*cluster.Config, *api.Client, error) {
	password, err := api.ReadPassword(f.PasswordFile)
	if err != nil {
		return nil, nil, err
	}
	return f.connectAs(f.User, password)
}
