package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const nodes = 5

// cluster is the servers of one run. They run in dir.
type cluster struct {
	program, dir, seals string
	isValkey            bool
	tls                 *tls.Config // of its clients; nil without TLS
	password            string      // only profiles need one
	servers             []*exec.Cmd
}

func address(offset int) string     { return fmt.Sprint("127.0.0.1:", *port+offset) }
func clientAddress(node int) string { return address(node) }

// start returns a cluster that must be stopped, even with an error.
func start(program string, overTLS bool) (c *cluster, err error) {
	c = &cluster{isValkey: strings.HasSuffix(program, "-server")}
	if c.program, err = exec.LookPath(program); err == nil {
		c.program, err = filepath.Abs(c.program)
	}
	if err == nil {
		c.dir, err = os.MkdirTemp("", "interfaces-")
	}
	if err == nil && overTLS {
		err = c.makeCertificate()
	}
	if err != nil {
		return c, err
	}
	launch := c.startHoldfast
	if c.isValkey {
		launch = c.startValkey
	}
	if err = launch(); err == nil {
		err = c.awaitReady()
	}
	return c, err
}

func (c *cluster) command(words ...string) *exec.Cmd {
	command := exec.Command(c.program, words...)
	command.Dir = c.dir
	return command
}

func (c *cluster) serve(words ...string) error {
	server := c.command(words...)
	err := server.Start()
	if err == nil {
		c.servers = append(c.servers, server)
	}
	return err
}

func (c *cluster) startHoldfast() (err error) {
	config := []byte("groups = 1\n")
	for i := range nodes {
		config = fmt.Appendf(config, "[[node]]\nname = 'n%d'\nzone = '%c'\nclient = %q\npeer = %q\nhttp = %q\n", i, 'a'+i%3, clientAddress(i), address(nodes+i), address(2*nodes+i))
	}
	c.seals, err = os.MkdirTemp("/dev/shm", "interfaces-")
	err = errors.Join(err, os.WriteFile(filepath.Join(c.dir, "cluster.toml"), config, 0o600), c.command("keygen", "--out", "cluster.key").Run())
	if *profiles != "" {
		c.password = rand.Text()
		err = errors.Join(err, os.WriteFile(filepath.Join(c.dir, "password"), []byte(c.password), 0o600))
	}
	for i := 0; i < nodes && err == nil; i++ {
		name := fmt.Sprint("n", i)
		flags := []string{"--cluster", "cluster.toml", "--name", name, "--data", name, "--seal-dir", c.seals}
		if output, err := c.command(append([]string{"init"}, flags...)...).CombinedOutput(); err != nil {
			return fmt.Errorf("init: %w: %s", err, output)
		}
		if c.tls != nil {
			flags = append(flags, "--tls-cert", "cert.pem", "--tls-key", "key.pem")
		}
		if c.password != "" {
			flags = append(flags, "--password-file", "password")
		}
		err = c.serve(append([]string{"serve", "--key-file", "cluster.key"}, flags...)...)
	}
	return err
}

// startValkey leaves the links to its replicas plain, even with TLS.
func (c *cluster) startValkey() (err error) {
	for i := 0; i < nodes && err == nil; i++ {
		flags := []string{
			"--bind", "127.0.0.1", "--save", "", "--appendonly", "yes", "--appendfsync", "always", "--auto-aof-rewrite-percentage", "0",
			"--appenddirname", fmt.Sprint("n", i), "--dbfilename", fmt.Sprint("n", i, ".rdb"), "--repl-diskless-sync-delay", "0",
		}
		plainPort, primary := *port+i, *port
		if c.tls != nil {
			flags = append(flags, "--tls-port", strconv.Itoa(plainPort), "--tls-cert-file", "cert.pem", "--tls-key-file", "key.pem", "--tls-auth-clients", "no")
			plainPort, primary = plainPort+nodes, primary+nodes
		}
		if i > 0 {
			flags = append(flags, "--replicaof", "127.0.0.1", strconv.Itoa(primary))
		}
		err = c.serve(append(flags, "--port", strconv.Itoa(plainPort))...)
	}
	return err
}

// awaitReady returns once every node has taken a write. Valkey's must have reached all five copies.
func (c *cluster) awaitReady() error {
	for node, deadline := 0, time.Now().Add(30*time.Second); node < nodes; {
		u := &user{cluster: c, number: node}
		conn := u.dial()
		conn.queue("SET", "ready", "yes")
		if conn.exchange(false, "OK"); c.isValkey {
			conn.queue("WAITAOF", "1", strconv.Itoa(nodes-1), "500")
			conn.exchange(false, list("1", strconv.Itoa(nodes-1)))
		}
		switch u.close(); {
		case u.err == nil:
			node++
		case time.Now().After(deadline):
			return fmt.Errorf("the cluster did not become ready: %w", u.err)
		default:
			time.Sleep(50 * time.Millisecond)
		}
	}
	return nil
}

func (c *cluster) makeCertificate() error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0)}
	certificate, errCertificate := x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key)
	private, errPrivate := x509.MarshalPKCS8PrivateKey(key)
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	c.tls = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	c.tls.RootCAs.AppendCertsFromPEM(text)
	return errors.Join(errCertificate, errPrivate,
		os.WriteFile(filepath.Join(c.dir, "cert.pem"), text, 0o600),
		os.WriteFile(filepath.Join(c.dir, "key.pem"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600))
}

// cpuTime adds up the servers' utime and stime, which Linux gives in hundredths of a second.
func (c *cluster) cpuTime() (total time.Duration) {
	for _, server := range c.servers {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", server.Process.Pid)) // one that has died fails its clients
		if fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:])); len(fields) > 12 {
			user, _ := strconv.Atoi(fields[11])
			kernel, _ := strconv.Atoi(fields[12])
			total += time.Duration(user+kernel) * 10 * time.Millisecond
		}
	}
	return total
}

// profileOrWait returns when a load has been timed for long enough.
func (c *cluster) profileOrWait(load string) error {
	if *profiles == "" || c.isValkey {
		time.Sleep(*duration)
		return nil
	}
	client, scheme := &http.Client{Transport: &http.Transport{TLSClientConfig: c.tls}}, "http"
	if c.tls != nil {
		scheme = "https"
	}
	var fetches errgroup.Group
	for i := range nodes {
		url := fmt.Sprintf("%s://default:%s@%s/debug/pprof/profile?seconds=%.0f", scheme, c.password, address(2*nodes+i), duration.Seconds())
		fetches.Go(func() error {
			return download(client, url, filepath.Join(*profiles, fmt.Sprint(load, "-", i, ".pprof")))
		})
	}
	return fetches.Wait()
}

func download(client *http.Client, url, path string) error {
	response, err := client.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return errors.Join(err, fmt.Errorf("take a profile: %s", response.Status))
	}
	return os.WriteFile(path, body, 0o600)
}

func (c *cluster) stop() {
	for _, server := range c.servers {
		_ = server.Process.Kill() // it fails only for one that has ended
		_ = server.Wait()
	}
	if err := errors.Join(os.RemoveAll(c.dir), os.RemoveAll(c.seals)); err != nil {
		fmt.Fprintln(os.Stderr, "interfaces:", err)
	}
}
