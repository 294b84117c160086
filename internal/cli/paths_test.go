package cli

import (
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestAnEmptyPathIsNotTakenForTheCurrentDirectory(t *testing.T) {
	for command, allowed := range map[string]bool{
		"salvage --from=a --backup=b --out=":   false,
		"salvage --from=a --backup=b --out=c":  true,
		"vouch --name=n0 --data=":              false,
		"vouch":                                true,
		"init --name=n0 --data=":               false,
		"init --name=n0 --data=d --seal-dir=":  true,
		"import --state= --rdb=a --to=address": false,
	} {
		parser, err := kong.New(&Commands{})
		if err != nil {
			t.Fatal(err)
		}
		parsed, err := parser.Parse(strings.Fields(command))
		if err != nil {
			t.Fatal(err)
		}
		if err := checkDirectories(parsed); (err == nil) != allowed {
			t.Errorf("%s: %v", command, err)
		}
	}
}

// I605.
func TestAURLIsNotTakenForALocalPath(t *testing.T) {
	t.Setenv("HOLDFAST_PASSWORD_FILE", "password")
	for command, allowed := range map[string]bool{
		"backup --out=s3://bucket/hourly":                             true,
		"backup --out=s3://key:secret@bucket/hourly":                  false,
		"verify --from=s3://bucket/hourly?key=secret":                 false,
		"backup --out=s3:/bucket/hourly":                              false,
		"rewind --from=s3://bucket/a --to=latest --out=s3://bucket/b": true,
		"rewind --from=a --to=latest --out=b --scratch=s3://bucket/c": false,
		"salvage --from=s3://bucket/a --backup=b --out=c":             false,
		"backup --out=vault@archive:/srv/hourly":                      false,
		"backup --out=./s3://bucket/hourly":                           true,
		"backup --out=2027-01-10T03:00:00/all":                        true,
		"verify --from=gs://bucket/hourly":                            false,
		"keygen --out=file:///etc/key":                                false,
		"init --name=n0 --data=nfs://host/data":                       false,
		"import --rdb=a --rdb=s3://bucket/b --to=host:123":            false,
	} {
		parser, err := kong.New(&Commands{})
		if err != nil {
			t.Fatal(err)
		}
		parsed, err := parser.Parse(strings.Fields(command))
		if err != nil {
			t.Fatal(err)
		}
		if err := refuseURLs(parsed); (err == nil) != allowed || err != nil && strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: %v", command, err)
		}
	}
}
