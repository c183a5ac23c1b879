package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/support/typed"
)

func keyCommand() *cobra.Command {
	add := &cobra.Command{
		Use:     "add FILE --repo NAME --read|--write",
		Short:   "Let in the holder of each SSH key in a file",
		Example: "  coppice key add ~/.ssh/id_ed25519.pub --repo demo --write",
		Args:    cobra.ExactArgs(1),
	}
	permission := permissionFlags(add)
	printing(add, func(args []string) (auth.List[api.Credential], error) {
		text, err := typed.ReadFile(args[0])
		if err != nil {
			return nil, err
		}
		keys, err := keysIn(text, permission())
		if err != nil {
			return nil, fmt.Errorf("%s: %w", args[0], err)
		}
		return addKeys(add, keys)
	}, func(w io.Writer, added auth.List[api.Credential]) {
		for _, c := range added {
			showAdded(w, c)
		}
	})
	return credentialGroup(auth.KindKey, "Add, list and revoke SSH keys", add)
}

// keysIn returns a request for each key in a file, or fails if any line is wrong. Keys that would share a name are numbered.
func keysIn(text string, asked api.NewCredential) (keys []api.NewCredential, _ error) {
	if strings.Contains(text, "PRIVATE KEY") {
		return nil, errors.New("that is a private key, and was not sent; give the file that ends in .pub")
	}
	namesakes := map[string]int{}
	for i, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		record, err := auth.NewKey(line, asked.Name, auth.Grant{})
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		if slices.ContainsFunc(keys, func(key api.NewCredential) bool { return key.PublicKey == record.PublicKey }) {
			continue
		}
		key := asked
		key.PublicKey, key.Name = record.PublicKey, record.Name
		namesakes[record.Name]++
		if nth := namesakes[record.Name]; nth > 1 && key.Name != "" {
			key.Name += fmt.Sprint("-", nth)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, errors.New("it has no SSH public key; give a file such as ~/.ssh/id_ed25519.pub")
	}
	return keys, nil
}

// tellOfNamesakes names the keys that keysIn may have numbered after one that was revoked. They may as well be someone else's.
func tellOfNamesakes(cmd *cobra.Command, name string) {
	keys, err := listCredentials(cmd, auth.KindKey)
	if err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "Other keys from the same file may still work, and could not be listed: %v\n", err)
	}
	for _, key := range keys.Credentials {
		if number, isNumbered := strings.CutPrefix(key.Name, name+"-"); isNumbered && strings.Trim(number, "0123456789") == "" {
			fmt.Fprintf(cmd.ErrOrStderr(), "The key %s (%s) still works. If it came from the same file, revoke it too.\n", key.Name, key.ID)
		}
	}
}

// addKeys goes on past a key that is refused, so that a file which has grown can be given again.
func addKeys(cmd *cobra.Command, keys []api.NewCredential) (added []api.Credential, _ error) {
	var failures []error
	for _, key := range keys {
		if c, err := call[api.Credential](cmd, http.MethodPost, "/keys", key); err != nil {
			failures = append(failures, err)
		} else {
			added = append(added, c)
		}
	}
	if len(failures) > 0 && len(keys) > 1 {
		return nil, fmt.Errorf("%d of the %d keys were added:\n%w", len(added), len(keys), errors.Join(failures...))
	}
	return added, errors.Join(failures...)
}

func showAdded(w io.Writer, c api.Credential) { fmt.Fprintf(w, "Added %s (%s)\n", c.Name, c.ID) }
