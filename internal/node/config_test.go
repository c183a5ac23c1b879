package node

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"coppice.dev/coppice/internal/cluster/auth"
)

const testSecret = "a secret for tests alone"

// configure does what `coppice node` does with a command line and the text of a file.
func configure(t *testing.T, commandLine, file string) (*Config, error) {
	path := filepath.Join(t.TempDir(), "coppice.yaml")
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	cfg, flags := &Config{}, pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.String("config", path, "")
	cfg.Flags(flags)
	cfg.SharedFlags(flags)
	if err := flags.Parse(strings.Fields(commandLine)); err != nil {
		return nil, err
	}
	if err := cfg.Load(flags); err != nil {
		return nil, err
	}
	return cfg, cfg.Complete()
}

func TestAFlagBeatsAVariableAndAVariableBeatsTheFile(t *testing.T) {
	t.Setenv("COPPICE_SECRET", testSecret)
	t.Setenv("COPPICE_NAME", "variable")
	t.Setenv("COPPICE_ZONE", "variable")
	cfg, err := configure(t, "--name=flag", "name: file\nzone: file\nreplace-after: 90s\nexpect: 9\nlog-json: true")
	if err != nil {
		t.Fatal(err)
	}
	if cfg.Name != "flag" || cfg.Zone != "variable" || cfg.ReplaceAfter != 90*time.Second || cfg.Expect != 9 || !cfg.LogJSON {
		t.Errorf("got %+v", cfg)
	}
}

func TestTheShippedFileMakesAFounder(t *testing.T) {
	t.Setenv("COPPICE_SECRET", testSecret)
	file, err := os.ReadFile("../../deploy/coppice.yaml")
	if err != nil {
		t.Fatal(err)
	}
	cfg, err := configure(t, "", string(file))
	if err != nil {
		t.Fatal(err)
	}
	if !cfg.founder() || !slices.Contains(cfg.Peers, "git3:7700") || cfg.PublicURL != "http://git1:7400" {
		t.Errorf("got %+v", cfg)
	}
}

func TestABadConfigurationIsRefusedByItsKey(t *testing.T) {
	t.Setenv("COPPICE_SECRET", testSecret)
	for file, key := range map[string]string{
		"colour: green":                     "colour",
		"secret: " + testSecret:             "secret",
		"grace: soon":                       "grace",
		"grace: -1s":                        "grace",
		"roles: [refs, chef]":               "roles",
		"roles: gateway":                    "roles",
		"name: a b":                         "name",
		"listen: '7700'":                    "listen",
		"advertise: 0.0.0.0:7700":           "advertise",
		"peers: {a: b}":                     "peers",
		"peers: [a]":                        "peers",
		"peers: [a:1, a:1]":                 "peers",
		"secret-file: /nowhere":             "secret-file",
		"tls-cert: cert.pem":                "tls-cert",
		"public-url: git.example.com":       "public-url",
		"public-url: ssh://git.example.com": "public-url",
		"pack-url: cdn.example.com":         "pack-url",
		"pack-url: https://cdn/?key=1":      "pack-url",
		"ssh: '2222'":                       "ssh",
		"cache-memory: 0":                   "cache-memory",
	} {
		_, err := configure(t, "", file)
		if err == nil || !strings.Contains(err.Error(), key+": ") || strings.Contains(err.Error(), testSecret) {
			t.Errorf("%q gave: %v", file, err)
		}
	}
}

func TestTheFirstTokenFollowsFromTheSecretAlone(t *testing.T) {
	// Clusters have been founded with it, so it must never change.
	if got := auth.FirstToken(testSecret); got != "cop_YC5WTONYWPTH37HXYWJ3ZBIS3IQE22NF" {
		t.Errorf("got %s", got)
	}
}
