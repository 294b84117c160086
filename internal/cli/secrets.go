package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/tarrow/holdfast/internal/admin/rekey"
	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/gateway/session"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/textfile"
)

type keyCommand struct {
	clusterFlags
	Round   string `arg:"" enum:"add,use,remove,check" help:"add, use, remove or check."`
	KeyFile string `required:"" env:"HOLDFAST_KEY_FILE" placeholder:"FILE" help:"Your copy of the key file, which is edited in place."`
	// Without lets a change of key go on while nodes are down; there is no figure for that. It is off because
	// those nodes are then locked out. Give it for nodes that will be down for long. See journal/secrets.md.
	Without []string      `placeholder:"NODE" help:"Do not wait for these nodes. They are cut off until they are given the newest key file."`
	Wait    time.Duration `default:"10s" help:"How long to wait for the nodes to have the file as it is now."`
}

func (*keyCommand) Help() string {
	return "Run add, use and remove in that order, and copy the key file to every node after each. A round " +
		"edits the file only once every node reports that it has the file as it was. check only waits for that."
}

func (c *keyCommand) Run(ctx context.Context) error {
	keys, err := link.ReadKeyFile(c.KeyFile)
	if err != nil {
		return err
	}
	round := map[string]rekey.Round{"add": rekey.Add, "use": rekey.Use, "remove": rekey.Remove}[c.Round]
	if round == nil {
		if err = c.awaitNodes(ctx, keys); err == nil {
			fmt.Printf("the nodes have this key file: %v\n", node.DescribeKeys(keys))
		}
		return err
	}
	edited, err := round(keys)
	if err != nil {
		return err
	}
	if err := c.awaitNodes(ctx, keys); err != nil {
		return fmt.Errorf("the key file was not changed:\n%w", err)
	}
	if err := rekey.Rewrite(c.KeyFile, edited); err != nil {
		return fmt.Errorf("rewrite the key file: %w", err)
	}
	fmt.Printf("%s now holds: %v\ncopy it to every node, and then run `holdfast key %s`\n", c.KeyFile, node.DescribeKeys(edited), cmp.Or(rekey.NextRound(edited), "check"))
	return nil
}

func (c *keyCommand) awaitNodes(ctx context.Context, keys link.Keys) error {
	config, client, err := c.connect()
	if err != nil {
		return err
	}
	for _, name := range c.Without {
		if _, err := config.Named(name); err != nil {
			return err
		}
	}
	for deadline := time.Now().Add(c.Wait); ; time.Sleep(250 * time.Millisecond) {
		if err := rekey.Confirm(client.Survey(ctx, config), keys, c.Without); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

type passgenCommand struct {
	Out string `required:"" placeholder:"FILE" help:"Where to write the password. An existing file is never overwritten."`
}

func (c *passgenCommand) Run() error {
	file, err := os.OpenFile(c.Out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	password := rand.Text()
	_, err = fmt.Fprintln(file, password)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(c.Out))
	}
	_, err = fmt.Println(auth.HashOf(password))
	return err
}

type usersCommand struct {
	privilegedFlags
}

func (*usersCommand) Help() string {
	return "A password may be removed once it has no connections and its logins have stopped rising. " +
		"Logins are counted from each node's start, and include requests over HTTP."
}

func (c *usersCommand) Run(ctx context.Context) error {
	config, client, err := c.connect()
	if err != nil {
		return err
	}
	totals, failures := client.PasswordUsage(ctx, config)
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "USER\tPASSWORD\tNODES\tCONNECTIONS\tLOGINS\tRIGHTS")
	for _, t := range totals {
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%s\n", t.User, t.Password, t.Nodes, t.Connections, t.Logins, t.Rights)
	}
	if err := table.Flush(); err != nil || len(failures) == 0 {
		return err
	}
	first := slices.Min(slices.Collect(maps.Keys(failures)))
	return fmt.Errorf("%d of %d nodes are not counted; %s: %s", len(failures), len(config.Nodes), first, failures[first])
}

type checkUsersCommand struct {
	File    string   `arg:"" help:"The users file."`
	User    string   `arg:"" optional:"" help:"A user with an acl."`
	Command []string `arg:"" optional:"" passthrough:"" help:"A command that the user's acl must allow."`
}

func (c *checkUsersCommand) Run() error {
	text, err := textfile.Read(c.File)
	if err != nil {
		return err
	}
	users, err := auth.ParseUsers(text)
	if err != nil {
		return fmt.Errorf("nodes would refuse %s: %w", c.File, err)
	}
	if c.User == "" {
		for _, name := range slices.Sorted(maps.Keys(users)) {
			fmt.Printf("%s: %v\n", name, &auth.Grant{Rights: users[name].Rights, Rules: users[name].Rules, Rate: users[name].Rate})
		}
		return nil
	}
	var args [][]byte
	for _, word := range c.Command {
		args = append(args, []byte(word))
	}
	if users[c.User].Rules == nil || len(args) == 0 {
		return errors.New("give a user of the file that has an acl, and then a command")
	}
	if denial, _ := users[c.User].Rules.Check(args); denial != kv.Allowed {
		return fmt.Errorf("the acl of %s does not allow %s", c.User, [...]string{"", "the command", "one of its keys", "one of its channels"}[denial])
	}
	if lacking := session.Privileges(args) &^ users[c.User].Rights; lacking != 0 {
		return fmt.Errorf("the acl of %s allows the command, but that also needs the right %q", c.User, lacking)
	}
	fmt.Println("allowed")
	return nil
}
