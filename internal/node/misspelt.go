package node

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/hbollon/go-edlib"
	"github.com/spf13/pflag"

	"coppice.dev/coppice/internal/support/typed"
)

// refuseMisspelt refuses a variable that was surely meant for a key which nothing else gives. Other unknown variables
// must pass: scripts have their own, and Kubernetes sets COPPICE_PORT and many more for a service named coppice.
func refuseMisspelt(flags *pflag.FlagSet) (err error) {
	keys := []string{"secret", "old-secret"}
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name != "help" {
			keys = append(keys, flag.Name)
		}
	})
	known, given := map[string]bool{}, map[string]bool{}
	for _, key := range keys {
		known[variable(key)] = true
		if isGiven(flags, key) {
			given[stem(variable(key))] = true
		}
	}
	for _, entry := range os.Environ() {
		name, value, _ := strings.Cut(entry, "=")
		if known[name] {
			continue
		}
		for _, key := range keys {
			if !given[stem(variable(key))] && meantFor(key, name, value) {
				err = errors.Join(err, fmt.Errorf("%q is not a variable that a node reads; rename it to %s, or unset it", name, variable(key)))
				break
			}
		}
	}
	return err
}

var (
	fileSuffix       = regexp.MustCompile(`_(FILE|PATH)$`)
	severalAddresses = regexp.MustCompile(`^[\w.-]+:\d+([,\s]+[\w.-]+:\d+)+$`)
)

func stem(name string) string {
	return fileSuffix.ReplaceAllString(strings.ToUpper(typed.Value(name)), "")
}

// meantFor reports whether a variable is one slip of the hand from a key's, or lists peers under another name.
func meantFor(key, name, value string) bool {
	listsNodes := strings.HasPrefix(name, variable("")) && severalAddresses.MatchString(typed.Value(value))
	if listsNodes {
		return key == "peers"
	}
	return edlib.OSADamerauLevenshteinDistance(stem(name), stem(variable(key))) <= 1
}
