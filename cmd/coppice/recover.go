package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/node"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/support/wait"
)

func recoverCommand() *cobra.Command {
	var cfg node.Config
	cmd := &cobra.Command{
		Use:   "recover [GROUP...]",
		Short: "Restart stuck groups without their lost members, accepting possible loss",
		Long: `Restart stuck groups without their lost members, accepting possible loss.

Each group starts again from the most up-to-date member that can be reached. With no GROUP, that is
every group that ` + "`coppice status`" + ` calls stuck. Without --accept-loss, nothing is changed.

It first says what each group can lose. That is nothing if a majority of its members answer with their
data, unless one of their disks was put back from an older copy. In that case prefer ` + "`coppice resume`" + `.

Be sure that the missing nodes are off, and not merely out of reach: if they are a working majority
somewhere else, this makes two clusters.

While the catalog group is down, nothing can show that a token has not been revoked. So this then
needs the cluster's secret too, from --secret-file, COPPICE_SECRET_FILE or COPPICE_SECRET.

A recovered shard serves once it has heard from the catalog group and every other shard. If its disk
is older than the arrival of some slots, it also waits for --give-up-slots, and ` + "`coppice status`" + ` says so.`,
	}
	accepted := cmd.Flags().Bool("accept-loss", false, "go ahead, though acknowledged changes may be lost")
	// This ends a shard's wait for slots that its disk lacks. It is off because their refs are then lost for good. Give it
	// once no later disk is left to recover from. See journal/off-by-default.md.
	giveUp := cmd.Flags().Bool("give-up-slots", false, "let one recovered shard serve without the refs of its lost slots")
	keep := cmd.Flags().StringSlice("keep", nil, "if earlier recoveries have left two histories, keep the one on this `node`; repeatable")
	cmd.Flags().StringSliceVar(keep, "catalog-of", nil, "the same as --keep `node`")
	cmd.Flags().StringVar(&cfg.SecretFile, "secret-file", "", "the `file` that holds the cluster's secret")
	return printing(cmd, func(names []string) (recovered []api.Recovered, err error) {
		if *giveUp {
			return giveUpSlots(cmd, names, *accepted)
		}
		if len(*keep) > 0 {
			awaitStandstill(cmd)
		}
		groups, err := stuckGroups(cmd, names)
		if err != nil {
			return nil, err
		}
		for _, group := range groups {
			fmt.Fprintln(cmd.ErrOrStderr(), describeLoss(group, keptIn(group, *keep)))
		}
		if !*accepted {
			return nil, errors.New("nothing was changed; to go ahead, add --accept-loss")
		}
		if err := requireSides(groups, *keep); err != nil {
			return nil, err
		}
		var request api.Recovery
		cfg.SecretFile, cfg.Secret = cmp.Or(cfg.SecretFile, os.Getenv("COPPICE_SECRET_FILE")), os.Getenv("COPPICE_SECRET")
		if cfg.SecretFile != "" || cfg.Secret != "" {
			if err := cfg.LoadSecret(); err != nil {
				return nil, err
			}
			request.Key = auth.RecoveryKey(cfg.Secret)
		}
		for _, group := range groups {
			request.Keep = keptIn(group, *keep)
			done, failure := call[api.Recovered](cmd, http.MethodPost, "/groups/"+group.Name+"/recover", request)
			if failure == nil {
				recovered = append(recovered, done)
				continue
			}
			err = errors.Join(err, fmt.Errorf("recovering %s: %w", group.Name, failure))
			if group.Name == "catalog" {
				break // No shard could serve without it.
			}
		}
		if err != nil {
			printRecovered(cmd.ErrOrStderr(), recovered)
		}
		return recovered, err
	}, func(w io.Writer, recovered []api.Recovered) {
		printRecovered(w, recovered)
		if slices.ContainsFunc(recovered, func(done api.Recovered) bool { return done.Group == "catalog" }) {
			printValidCredentials(cmd, w)
		}
		fmt.Fprintln(w, "Next: see `coppice status`, replace the lost nodes, and run `coppice fsck` on each repository.")
		status, _ := getStatus(cmd) // The recovery stands without it.
		for _, advice := range status.AdviceOnZones() {
			fmt.Fprintln(w, advice)
		}
	})
}

func printRecovered(w io.Writer, recovered []api.Recovered) {
	for _, done := range recovered {
		if done.SlotsGivenUp > 0 {
			fmt.Fprintf(w, "%s will serve again, without the refs of %d slots.\n", done.Group, done.SlotsGivenUp)
		} else {
			fmt.Fprintf(w, "%s is running again, from the copy on %s.\n", done.Group, done.Survivor)
		}
	}
}

// printValidCredentials follows a recovery of the catalog, which cannot know of a revocation that only the lost nodes had.
func printValidCredentials(cmd *cobra.Command, w io.Writer) {
	for _, kind := range []auth.Kind{auth.KindToken, auth.KindKey, auth.KindTrust} {
		switch valid, err := listCredentials(cmd, kind); {
		case err != nil:
			fmt.Fprintf(w, "Run `coppice %s list`, since revoked %[1]ss may be valid again. They cannot be listed yet: %v\n", kind, err)
		case len(valid.Credentials) > 0:
			fmt.Fprintf(w, "\nThe cluster now has these %ss. Run `coppice %[1]s revoke ID` for any that you had revoked.\n", kind)
			printCredentials(w, valid)
			fmt.Fprintln(w)
		}
	}
}

// keptIn returns the one of the nodes to keep that speaks for a group.
func keptIn(group catalog.GroupStatus, keep []string) string {
	at := slices.IndexFunc(keep, func(node string) bool { return slices.Contains(slices.Concat(group.Rivals...), node) })
	if at < 0 {
		return cmp.Or(keep...)
	}
	return keep[at]
}

// requireSides fails unless the nodes to keep choose one history of each group that has two.
func requireSides(groups []catalog.GroupStatus, keep []string) error {
	isKept := func(node string) bool { return slices.Contains(keep, node) }
	for _, group := range groups {
		if group.Rivals != nil && slices.ContainsFunc(group.Rivals[0], isKept) == slices.ContainsFunc(group.Rivals[1], isKept) {
			return fmt.Errorf("nothing was changed, since --keep must choose one history of each group, and may be repeated. %s",
				group.DescribeRivals())
		}
	}
	return nil
}

func giveUpSlots(cmd *cobra.Command, names []string, accepted bool) ([]api.Recovered, error) {
	if len(names) != 1 {
		return nil, errors.New("--give-up-slots needs the name of one shard; see `coppice status`")
	}
	if !accepted {
		return nil, errors.New("every ref in those slots, however old, may vanish; to go ahead, add --accept-loss")
	}
	done, err := call[api.Recovered](cmd, http.MethodPost, "/groups/"+names[0]+"/give-up-slots", nil)
	return []api.Recovered{done}, err
}

// awaitStandstill gives two histories a moment to stop. Their members stop one by one, and try to elect a leader meanwhile, so a
// group that `status` has just called stuck can seem only down.
func awaitStandstill(cmd *cobra.Command) {
	const patience, pause = 15 * time.Second, 250 * time.Millisecond
	for began := time.Now(); time.Since(began) < patience; {
		status, err := getStatus(cmd)
		some := func(health catalog.Health) bool {
			return slices.ContainsFunc(status.Groups, func(g catalog.GroupStatus) bool { return g.Health == health })
		}
		if err != nil || some(catalog.Stuck) && !some(catalog.Down) || !wait.For(cmd.Context(), pause) {
			return
		}
	}
}

func stuckGroups(cmd *cobra.Command, names []string) ([]catalog.GroupStatus, error) {
	status, err := getStatus(cmd)
	if err != nil {
		return nil, err
	}
	stuck := slices.DeleteFunc(status.Groups, func(g catalog.GroupStatus) bool {
		return g.Health != catalog.Stuck || len(names) > 0 && !slices.Contains(names, g.Name)
	})
	if len(stuck) == 0 || len(stuck) < len(names) {
		return nil, errors.New("only a stuck group can be recovered; see `coppice status`")
	}
	return stuck, nil
}

// describeLoss says what the recovery of a group can lose.
func describeLoss(group catalog.GroupStatus, keep string) string {
	var present, missing []string
	for _, member := range group.Members {
		if member.HasData {
			present = append(present, member.Node)
		} else {
			missing = append(missing, member.Node)
		}
	}
	here, gone := strings.Join(present, " and "), cmp.Or(strings.Join(missing, " and "), "the nodes of a later recovery")
	loss := "Branches on this shard may go back to earlier tips, vanish or return, and packs that only those nodes " +
		"held are gone."
	if group.Name == "catalog" {
		loss = "It keeps all that any running node has heard of, so start every node that you still have. Otherwise " +
			"new nodes, shards, repositories and tokens may vanish, and revoked tokens and old policies may return."
	}
	switch {
	case slices.Contains(slices.Concat(group.Rivals...), keep):
		if group.Name != "catalog" && group.Slots < cluster.Slots {
			loss += " If slots have moved to another shard since the two parted, their refs stay as that shard has them."
		}
		return fmt.Sprintf("%s will lose every change that is not in the history on %s. %s", group.Name, keep, loss)
	case group.Rivals != nil:
		return group.DescribeRivals()
	case len(present) == 0:
		return group.Name + " cannot be recovered: no member that answers has its data. Bring one back, or restore a backup. " +
			"Failing those, --accept-loss tries any former member that has kept its data, however old."
	case group.Name == "catalog" && keep != "":
		return fmt.Sprintf("catalog may lose acknowledged changes: all that are not in the history of the copy on %s. %s", keep, loss)
	case group.MajorityHasData:
		return fmt.Sprintf("%s will lose nothing: %s are a majority, and between them have every acknowledged change. "+
			"That is so unless one of their disks was put back from an older copy, which Coppice cannot tell.",
			group.Name, here)
	}
	return fmt.Sprintf("%s may lose acknowledged changes: any that only %s had. %s", group.Name, gone, loss)
}
