package main

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/server/api"
)

// resumesAtOnce is how many groups are resumed side by side. Each waits some seconds for a node that is silent.
const resumesAtOnce = 4

func resumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resume [GROUP...]",
		Short: "Have stuck groups go on without a minority that is dead or has lost its disk",
		Long: `Have stuck groups go on without a minority that is dead or has lost its disk.

A group that has no leader waits for the data of all its members, since no node can tell that its own
folder is up to date. By this command you say that the folders of the running nodes are: none is an older
copy, and the cluster has not since been recovered or moved to other nodes. Then nothing is lost.
Otherwise acknowledged pushes may be. The command refuses if a running node has seen what they lack.
It prints when each group was last written to, which the JSON of the status also says.

A majority of each group must answer with their data. With no GROUP, it is every group that is stuck.
The missing nodes may return at any time, with any disk.`,
	}
	return printing(cmd, func(names []string) ([]api.Resumed, error) {
		status, err := getStatus(cmd)
		if err != nil {
			return nil, err
		}
		takesAll := len(names) == 0
		for _, group := range status.Groups {
			if takesAll && group.Health == catalog.Stuck {
				names = append(names, group.Name)
			}
			if slices.Contains(names, group.Name) && !group.LastWrite.IsZero() {
				fmt.Fprintf(cmd.ErrOrStderr(), "The members of %s that answer last wrote at %s. They lack any change that was made later.\n",
					group.Name, group.LastWrite.Format(time.RFC3339))
			}
		}
		resumed, err := resumeGroups(cmd, names)
		if err != nil {
			printResumed(cmd.ErrOrStderr(), resumed)
		}
		return resumed, err
	}, func(w io.Writer, resumed []api.Resumed) {
		if len(resumed) == 0 {
			fmt.Fprintln(w, "No group is stuck.")
		}
		printResumed(w, resumed)
	})
}

func printResumed(w io.Writer, resumed []api.Resumed) {
	for _, done := range resumed {
		if len(done.Without) == 0 {
			fmt.Fprintf(w, "%s is not stuck.\n", done.Group)
		} else {
			fmt.Fprintf(w, "%s is running again, without the data of %s.\n", done.Group, strings.Join(done.Without, " and "))
		}
	}
}

// resumeGroups goes on past a group that cannot be resumed, and returns the others.
func resumeGroups(cmd *cobra.Command, names []string) ([]api.Resumed, error) {
	resumed := make([]api.Resumed, len(names))
	var resuming errgroup.Group
	resuming.SetLimit(resumesAtOnce)
	for i, name := range names {
		resuming.Go(func() (err error) {
			if resumed[i], err = call[api.Resumed](cmd, http.MethodPost, "/groups/"+url.PathEscape(name)+"/resume", nil); err != nil {
				return fmt.Errorf("resuming %s: %w", name, err)
			}
			return nil
		})
	}
	err := resuming.Wait()
	return slices.DeleteFunc(resumed, func(done api.Resumed) bool { return done.Group == "" }), err
}
