package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"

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
	flags.String("config", "", "")
	cfg.Flags(flags)
	cfg.SharedFlags(flags)
	if err := flags.Parse(append(strings.Fields(commandLine), "--config", path)); err != nil {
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

func utf16(text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

func TestAFileMeansTheSameHoweverItWasSavedOrRendered(t *testing.T) {
	t.Setenv("COPPICE_SECRET", testSecret)
	const head, peers = "zone: no\nlog-json: yes\n", "peers: ['[::1]:1', b:2]\n"
	for _, file := range []string{
		head + peers,
		"---\n" + head + "---\n# empty\n---\n" + peers + "...\n",
		"\ufeff" + head + "\ufeff" + peers,
		utf16(strings.ReplaceAll(head+peers, "\n", "\r\n")),
		head + "peers: '[::1]:1, b:2'",
		head + "peers: '[[::1]:1 b:2]'",
		head + `peers: '["[::1]:1","b:2"]'`,
		"zone: |\n  no\nlog-json: 'true'\npeers: |\n  [::1]:1\n  b:2\n",
	} {
		cfg, err := configure(t, "", file)
		if err != nil || fmt.Sprintln(cfg.Zone, cfg.LogJSON, cfg.Peers) != "no true [[::1]:1 b:2]\n" {
			t.Errorf("%q gave %+v, %v", file, cfg, err)
		}
	}
}

func TestAVariableLosesItsStrayBytesUnlessAFolderHasThem(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data\r")
	os.Mkdir(dir, 0o700)
	for name, value := range map[string]string{"SECRET": testSecret, "ZONE": "\"a\"\r", "DRAIN": "5s\n", "DIR": dir} {
		t.Setenv("COPPICE_"+name, value)
	}
	cfg, err := configure(t, "", "name: n")
	if err != nil || fmt.Sprintln(cfg.Zone, cfg.Drain, cfg.Dir) != fmt.Sprintln("a 5s", dir) {
		t.Errorf("got %+v, %v", cfg, err)
	}
}

func TestEmptyPeersFoundNoCluster(t *testing.T) {
	t.Setenv("COPPICE_SECRET", testSecret)
	if _, err := configure(t, "--peers=", "peers: a:1"); err == nil {
		t.Error("an empty flag was taken")
	}
	t.Setenv("COPPICE_PEERS", "")
	if _, err := configure(t, "", "zone: a"); err == nil {
		t.Error("an empty variable was taken")
	}
	if _, err := configure(t, "", "peers: a:1"); err != nil {
		t.Errorf("an empty variable hid the file's peers: %v", err)
	}
}

func TestAMisspeltVariableIsRefused(t *testing.T) {
	for given, meant := range map[string]string{
		"COPPICE_PEER=a:1":                   "COPPICE_PEERS",
		"COPPICE_PERES=a:1":                  "COPPICE_PEERS",
		"COPICE_PEERS=a:1":                   "COPPICE_PEERS",
		"coppice_peers=a:1":                  "COPPICE_PEERS",
		"\ufeffCOPPICE_PEERS =a:1":           "COPPICE_PEERS",
		"COPPICE_SEEDS=a:1,b:1":              "COPPICE_PEERS",
		"COPPICE_CONFIG_FILE=c":              "",
		"COPPICE_TLS_CERT_FILE=c":            "COPPICE_TLS_CERT",
		"COPPICE_ROUND-TRIP=80ms":            "COPPICE_ROUND_TRIP",
		"COPPICE_OLDSECRET=" + testSecret:    "COPPICE_OLD_SECRET",
		"COPPICE_ZONES=a":                    "", // The file gives the zone.
		"COPPICE_SECRETS=/run":               "",
		"COPPICE_HOME=/opt":                  "",
		"COPPICE_BIN=/opt":                   "",
		"COPPICE_URL=http://a:1":             "",
		"COPPICE_URLS=http://a:1,http://b:1": "",
		// Kubernetes sets these, for services named coppice, coppice-peers and coppice-ssh.
		"COPPICE_PORT=tcp://10.0.0.1:7400":       "",
		"COPPICE_SERVICE_HOST=10.0.0.1":          "",
		"COPPICE_PEERS_PORT=tcp://10.0.0.1:7700": "",
		"COPPICE_SSH_SERVICE_PORT=22":            "",
	} {
		t.Run(given, func(t *testing.T) {
			name, value, _ := strings.Cut(given, "=")
			t.Setenv("COPPICE_SECRET", testSecret)
			t.Setenv(name, value)
			_, err := configure(t, "", "zone: a")
			said := fmt.Sprint(err)
			if (err == nil) != (meant == "") || !strings.Contains(said, meant) || strings.Contains(said, testSecret) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestASecretIsTheSameHoweverItArrives(t *testing.T) {
	for _, given := range []string{testSecret + "\n", "\ufeff" + testSecret + "\r\n", `"` + testSecret + `"`, utf16(testSecret + "\r\n")} {
		path := filepath.Join(t.TempDir(), "secret")
		os.WriteFile(path, []byte(given), 0o600)
		for _, cfg := range []Config{{Secret: given, OldSecretFile: path}, {SecretFile: path, OldSecret: given}} {
			if err := errors.Join(cfg.LoadSecret(), cfg.loadOldSecret()); err != nil || cfg.Secret+cfg.OldSecret != testSecret+testSecret {
				t.Errorf("%q gave %q and %q, %v", given, cfg.Secret, cfg.OldSecret, err)
			}
		}
	}
	if err := (&Config{Secret: "$(openssl rand -hex 32)"}).LoadSecret(); err == nil {
		t.Error("a command that no shell ran was taken for a secret")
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
		"colour: green":                       "colour",
		"secret: " + testSecret:               "secret",
		"grace: soon":                         "grace",
		"grace: -1s":                          "grace",
		"roles: [refs, chef]":                 "roles",
		"roles: gateway":                      "roles",
		"name: a b":                           "name",
		"listen: '7700'":                      "listen",
		"advertise: 0.0.0.0:7700":             "advertise",
		"peers: {a: b}":                       "peers",
		"peers: [a]":                          "peers",
		"peers: [a:1, a:1]":                   "peers",
		"secret-file: /nowhere":               "secret-file",
		"tls-cert: cert.pem":                  "tls-cert",
		"public-url: git.example.com":         "public-url",
		"public-url: ssh://git.example.com":   "public-url",
		"pack-url: cdn.example.com":           "pack-url",
		"pack-url: https://cdn/?key=1":        "pack-url",
		"ssh: '2222'":                         "ssh",
		"zone: a\n---\nzone: b":               "zone",
		"zone: a\npeers:":                     "peers",
		"peers: []":                           "peers",
		"peers: ''":                           "peers",
		"peers:\n- a:1\n-\n-":                 "peers",
		"peers: <no value>":                   "peers",
		"# Nothing was rendered.\n---\n":      "config",
		"advertise: $(POD_NAME).coppice:7700": "advertise",
		"zone: ${ZONE}":                       "zone",
		"zone: '{{ .Values.zone }}'":          "zone",
		"cache-memory: 0":                     "cache-memory",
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
