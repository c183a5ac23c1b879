package node

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v2"
)

// Load gives each flag that the command line left out a value from the environment or, failing that,
// from the YAML file that the flag "config" names. The key secret-file is the flag --secret-file and
// the variable COPPICE_SECRET_FILE.
func (c *Config) Load(flags *pflag.FlagSet) error {
	c.Secret = os.Getenv(variable("secret"))
	c.OldSecret = os.Getenv(variable("old-secret"))
	var err error
	flags.VisitAll(func(flag *pflag.Flag) {
		if value := os.Getenv(variable(flag.Name)); value != "" && !flag.Changed && err == nil {
			if err = flags.Set(flag.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", variable(flag.Name), err)
			}
		}
	})
	path, _ := flags.GetString("config")
	if err != nil || path == "" {
		return err
	}
	if err := loadFile(flags, path); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func variable(key string) string {
	return "COPPICE_" + strings.ToUpper(strings.ReplaceAll(key, "-", "_"))
}

func loadFile(flags *pflag.FlagSet, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var settings map[string]setting
	if err := yaml.UnmarshalStrict(text, &settings); err != nil {
		return err
	}
	for key, value := range settings {
		switch flag := flags.Lookup(key); {
		case flag == nil || key == "config" || key == "help":
			return badKey(key, "no such key; `coppice node --help` lists them")
		case value.nested:
			return badKey(key, "give one value, or a list of them")
		case !flag.Changed:
			if err := flags.Set(key, value.text); err != nil {
				return badKey(key, "%w", err)
			}
		}
	}
	return nil
}

// setting is a value in the file, as it would be written on the command line.
type setting struct {
	text   string
	nested bool
}

// UnmarshalYAML takes a list or a single value, and leaves any other to be refused by its key.
func (s *setting) UnmarshalYAML(decode func(any) error) error {
	var list []string
	if decode(&list) == nil {
		s.text = strings.Join(list, ",")
	} else {
		s.nested = decode(&s.text) != nil
	}
	return nil
}
