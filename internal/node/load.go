package node

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v2"

	"coppice.dev/coppice/internal/support/typed"
)

// Load gives each flag that the command line left out a value from the environment or, failing that,
// from the YAML file that the flag "config" names. The key secret-file is the flag --secret-file and
// the variable COPPICE_SECRET_FILE.
func (c *Config) Load(flags *pflag.FlagSet) error {
	c.Secret = os.Getenv(variable("secret"))
	c.OldSecret = os.Getenv(variable("old-secret"))
	if err := loadVariables(flags); err != nil {
		return err
	}
	path, _ := flags.GetString("config")
	var file map[string]setting
	if path != "" {
		var err error
		if file, err = loadFile(flags, path); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	// With no peers a node founds a cluster of its own, which a template that came out blank must not cause.
	const alone = "so this node would found a cluster of its own; if that is meant, "
	switch {
	case len(c.Peers) > 0:
	case isGiven(flags, "peers"):
		return badKey("peers", "it is given but empty, "+alone+"leave it out")
	case isGiven(flags, "config") && len(file) == 0:
		return badKey("config", "%q sets no key, "+alone+"leave it out", path)
	}
	return errors.Join(refusePlaceholders(flags), refuseMisspelt(flags))
}

func variable(key string) string {
	return "COPPICE_" + strings.ToUpper(strings.ReplaceAll(key, "-", "_"))
}

func isGiven(flags *pflag.FlagSet, key string) bool {
	_, set := os.LookupEnv(variable(key))
	return set || flags.Changed(key)
}

func loadVariables(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		value := os.Getenv(variable(flag.Name))
		if _, missing := os.Stat(value); missing != nil { // A node's data may be in a folder whose name has the stray bytes.
			value = typed.Value(value)
		}
		if value == "" || flag.Changed {
			return
		}
		if refused := flags.Set(flag.Name, value); refused != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", variable(flag.Name), refused))
		}
	})
	return err
}

func unfilled(placeholder string) error {
	return fmt.Errorf("nothing has filled in %s, and Coppice expands no variables", placeholder)
}

func refusePlaceholders(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if left := typed.Placeholder(flag.Value.String()); left != "" {
			err = errors.Join(err, badKey(flag.Name, "%w", unfilled(left)))
		}
	})
	return err
}

func loadFile(flags *pflag.FlagSet, path string) (map[string]setting, error) {
	settings, err := readSettings(path)
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		switch flag, value := flags.Lookup(key), settings[key]; {
		case flag == nil || slices.Contains([]string{"config", "help"}, key):
			return nil, badKey(key, "no such key; `coppice node --help` lists them")
		case value.nested:
			return nil, badKey(key, "give one value, or a list of them")
		case !flag.Changed:
			if err := flags.Set(key, value.as(flag)); err != nil {
				return nil, badKey(key, "%w", err)
			}
		}
	}
	return settings, nil
}

// readSettings returns the keys of every document in a file.
func readSettings(path string) (map[string]setting, error) {
	text, err := typed.ReadFile(path)
	if err != nil {
		return nil, err
	}
	settings, documents := map[string]setting{}, yaml.NewDecoder(strings.NewReader(text))
	documents.SetStrict(true)
	for {
		var document map[string]setting
		if err := documents.Decode(&document); errors.Is(err, io.EOF) {
			return settings, nil
		} else if err != nil {
			return nil, err
		}
		for key, value := range document {
			if _, repeated := settings[key]; repeated {
				return nil, badKey(key, "it is given on both sides of a --- line; keep one")
			}
			settings[key] = value
		}
	}
}

// setting is a value in the file.
type setting struct {
	text string
	// truth is set if YAML takes the value for true or false, as it does yes and off.
	truth  *bool
	nested bool
}

// as returns the value as it would be given to a flag.
func (s setting) as(flag *pflag.Flag) string {
	if s.truth != nil && flag.Value.Type() == "bool" {
		return strconv.FormatBool(*s.truth)
	}
	return strings.TrimSpace(s.text)
}

// UnmarshalYAML takes a list or a single value, and leaves any other to be refused by its key.
func (s *setting) UnmarshalYAML(decode func(any) error) error {
	var list []string
	if decode(&list) == nil {
		s.text = strings.Join(list, ",")
		return nil
	}
	s.nested = decode(&s.text) != nil
	if truth := false; decode(&truth) == nil {
		s.truth = &truth
	}
	return nil
}
