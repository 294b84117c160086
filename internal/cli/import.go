package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"strings"

	"github.com/redis/go-redis/v9/logging"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/importer"
)

type importCommand struct {
	From   []string   `placeholder:"HOST:PORT" help:"A Redis or Valkey, or one or more nodes of a cluster of them. Give this or --rdb."`
	Source loginFlags `embed:"" prefix:"from-" set:"side=source"`
	Cert   string     `name:"from-tls-cert" and:"certificate" placeholder:"FILE" help:"A client certificate, for a source that asks for one."`
	Key    string     `name:"from-tls-key" and:"certificate" placeholder:"FILE" help:"That certificate's private key."`
	RDB    []string   `name:"rdb" sep:"none" placeholder:"FILE" help:"An RDB file. Repeat it for each primary of a cluster."`

	To     []string   `required:"" placeholder:"HOST:PORT" help:"The client address of any Holdfast node, or of several."`
	Target loginFlags `embed:"" prefix:"to-" set:"side=target"`

	Database *uint16 `placeholder:"NUMBER" help:"Copy this database, and skip the others. Without it, database 0 is copied and any other is an error."`
	// NewSource lets an import go on from a source that has moved or been emptied on purpose; set it only then. It is off
	// because the copies may be all that is left of what the source has lost. See journal/import-reviewed.md.
	NewSource  bool   `help:"Resume although the source has another address, or may have lost data. Copies that differ from it are replaced or deleted."`
	State      string `default:"holdfast-import" placeholder:"DIR" help:"Where the import records what it has written, so that it can resume (default: ${default})."`
	Follow     bool   `xor:"mode" help:"After copying, follow the source's changes until Ctrl-C or SIGTERM, and then verify."`
	VerifyOnly bool   `xor:"mode" help:"Write nothing, and name each key of the source that is not the same in the target."`
}

// loginFlags say how to be let in by one side of an import.
type loginFlags struct {
	User         string `placeholder:"NAME" help:"The user at the ${side}, if not the default one."`
	PasswordFile string `placeholder:"FILE" help:"Holds the password for the ${side}."`
	TLS          bool   `name:"tls" help:"The ${side} serves TLS; trust the system's authorities."`
	TLSCA        string `name:"tls-ca" placeholder:"FILE" help:"The ${side} serves TLS; trust this authority."`
}

func (f loginFlags) endpoint(addresses ...string) (e importer.Endpoint, err error) {
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil || strings.ContainsAny(address, "/@") {
			return e, errors.New("--from and --to take HOST:PORT, and no URL") // it is not shown, as it may hold a password
		}
	}
	e.Addresses, e.User = addresses, f.User
	if f.PasswordFile != "" {
		e.Password, err = api.ReadPassword(f.PasswordFile)
	}
	if err == nil && (f.TLS || f.TLSCA != "") {
		e.TLS, err = api.Trust(f.TLSCA)
	}
	return e, err
}

func (c importCommand) source() (importer.Endpoint, error) {
	c.Source.TLS = c.Source.TLS || c.Cert != ""
	e, err := c.Source.endpoint(c.From...)
	if err != nil || c.Cert == "" {
		return e, err
	}
	certificate, err := tls.LoadX509KeyPair(c.Cert, c.Key)
	e.TLS.Certificates = []tls.Certificate{certificate}
	return e, err
}

func (c importCommand) Run(ctx context.Context) (err error) {
	options := importer.Options{Files: c.RDB, State: c.State, Follow: c.Follow, VerifyOnly: c.VerifyOnly, Database: c.Database, NewSource: c.NewSource, Out: os.Stdout}
	switch {
	case (len(c.From) == 0) == (len(c.RDB) == 0):
		err = errors.New("give either --from or --rdb")
	case len(c.From) > 0:
		options.Source, err = c.source()
	case c.Follow:
		err = errors.New("--follow needs --from, since a file does not change")
	}
	if err == nil {
		options.Target, err = c.Target.endpoint(c.To...)
	}
	if err != nil {
		return err
	}
	logging.Disable() // the import reports the library's errors itself
	return importer.Run(ctx, options)
}
