package cli

import (
	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
)

// clusterFlags say how to reach a running cluster.
type clusterFlags struct {
	Cluster string `required:"" env:"HOLDFAST_CLUSTER" placeholder:"FILE" help:"The cluster file."`
	// TLS hides the operator's password on the way; its cost was not measured. It is off because nodes serve
	// no TLS by default. Turn it on when they have --tls-cert. See journal/switches.md.
	TLS   bool   `name:"tls" env:"HOLDFAST_TLS" help:"The nodes serve TLS; trust the system's authorities."`
	TLSCA string `name:"tls-ca" env:"HOLDFAST_TLS_CA" placeholder:"FILE" help:"The nodes serve TLS; trust this authority."`
}

func (f clusterFlags) connectAs(user, password string) (*cluster.Config, *api.Client, error) {
	config, err := cluster.Load(f.Cluster)
	if err != nil {
		return nil, nil, err
	}
	if !f.TLS && f.TLSCA == "" {
		return config, api.NewUserClient(user, password, nil), nil
	}
	trust, err := api.Trust(f.TLSCA)
	return config, api.NewUserClient(user, password, trust), err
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
