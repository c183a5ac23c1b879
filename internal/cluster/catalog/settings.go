package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// ErrInvalid means that a setting cannot have the value.
var ErrInvalid = errors.New("invalid value")

const trustDisks = "trust-disks"

// settingTable describes every field of cluster.Settings. The API, the command line and the check of
// each node's flags all follow from it.
var settingTable = []settingRow{
	setting("grace", "1h", "how long packs that nothing names are kept",
		func(s *cluster.Settings) *time.Duration { return &s.Grace }, parseDuration),
	setting("replace-after", "10m", "how long a node may be silent before it is replaced",
		func(s *cluster.Settings) *time.Duration { return &s.ReplaceAfter }, parseDuration),
	// With trust-disks, a group that has lost its quorum resumes 3 s after a majority is back, and does not wait for all
	// its members. The downtime that this saves was not measured. It is off because a disk that was rolled back can then
	// lose acknowledged pushes (I8). Turn it on only if no disk is ever restored, or loses writes that it has synced.
	// See journal/start-up-gate.md, and journal/bugs/waiting-members-unheard.md for the 3 s.
	setting(trustDisks, "false", "let a majority of intact disks resume a group; only if none is ever rolled back",
		func(s *cluster.Settings) *bool { return &s.TrustDisks }, parseBool),
	// The flag of this name, in node.Config.SharedFlags, says what a bucket gains and why there is none at first.
	setting("bucket", "", "the S3 address at which bulk history is kept",
		func(s *cluster.Settings) *string { return &s.Bucket }, parseBucket),
}

type settingRow struct {
	name, initial, help string
	get                 func(cluster.Settings) string
	set                 func(*cluster.Settings, string) error
}

func setting[T any](
	name, initial, help string, field func(*cluster.Settings) *T, parse func(string) (T, error),
) settingRow {
	return settingRow{
		name: name, initial: initial, help: help,
		get: func(s cluster.Settings) string { return fmt.Sprint(*field(&s)) },
		set: func(s *cluster.Settings, text string) error {
			value, err := parse(text)
			if err != nil {
				return fmt.Errorf("%w for %s: %w", ErrInvalid, name, err)
			}
			*field(s) = value
			return nil
		},
	}
}

func parseDuration(text string) (time.Duration, error) {
	length, err := time.ParseDuration(text)
	if err != nil || length <= 0 {
		return 0, errors.New("write a duration above zero, such as 90s or 1h30m")
	}
	return length, nil
}

func parseBool(text string) (bool, error) {
	value, err := strconv.ParseBool(text)
	if err != nil {
		return false, errors.New("write true or false")
	}
	return value, nil
}

// parseBucket refuses the empty address too: packs may be in a bucket that the cluster has once had.
// It knows nothing of S3, so whoever sets the bucket first checks the address with the pack store.
func parseBucket(text string) (string, error) {
	if !strings.HasPrefix(text, "s3://") {
		return "", errors.New("write s3://BUCKET[/PREFIX]")
	}
	return text, nil
}

// Setting is one of the cluster's settings, as an operator sees it.
type Setting struct {
	Name  string `json:"name"`
	Value string `json:"value"`
	Help  string `json:"help"`
}

// Settings returns every setting, from this node's copy.
func (c *Catalog) Settings() (all []Setting) {
	state := c.State()
	for _, row := range settingTable {
		all = append(all, Setting{row.name, row.get(state.Settings), row.help})
	}
	return all
}

// Set changes a setting, or fails with ErrNotFound or ErrInvalid. It returns a Refusal if trust-disks has been turned
// off, and some node may not know.
func (c *Catalog) Set(ctx context.Context, name, value string) (Setting, error) {
	i := slices.IndexFunc(settingTable, func(row settingRow) bool { return row.name == name })
	if i < 0 {
		return Setting{}, fmt.Errorf("setting %s %w", name, ErrNotFound)
	}
	row := settingTable[i]
	err := c.Update(ctx, func(s *cluster.State) error {
		bucket := s.Bucket
		err := row.set(&s.Settings, value)
		if err == nil {
			value = row.get(s.Settings)
		}
		if s.Bucket != bucket && s.BucketSerial > 0 {
			s.FormerBucket = cluster.FormerBucket{Address: bucket, Serial: s.BucketSerial}
		}
		return err
	})
	turnsTrustOff := name == trustDisks && value == "false"
	if err == nil && turnsTrustOff && c.agent != nil {
		if names := c.agent.trustingNodes(ctx); len(names) > 0 {
			err = refusef("the change is saved, but %s may not have it, and would still trust an old disk; restore no node "+
				"until this command succeeds, which it will once every node is back or has been removed", list(names, "and"))
		}
	}
	return Setting{name, value, row.help}, err
}

// trustingNodes waits a moment for the nodes that can be members to store this node's copy, and names those that do not.
func (a *Agent) trustingNodes(ctx context.Context) []string {
	state, began := a.State(), time.Now()
	nodes := slices.DeleteFunc(sortedNodes(state), func(node cluster.Node) bool {
		return !node.Roles.Has(cluster.RoleRefs) && !slices.Contains(state.CatalogMembers, node.Addr)
	})
	names := make([]string, len(nodes))
	forEach(nodes, func(i int, node cluster.Node) {
		names[i] = node.Name
		for pause := time.Duration(0); time.Since(began) < timeouts.CatalogCall && wait.For(ctx, pause); pause = maxSearchPause {
			if pong := a.inquire(ctx, node)[0]; pong != nil && pong.Stored >= state.Revision && !pong.TrustsDisks {
				names[i] = ""
				return
			}
		}
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// Flags is what one node's configuration says of the cluster's settings: values by name, in the form
// that Settings shows. They found a cluster. After that, one node's word changes nothing.
type Flags map[string]string

// founding returns the settings of a cluster that this node founds.
func (f Flags) founding() (settings cluster.Settings, err error) {
	for _, row := range settingTable {
		for _, value := range []string{row.initial, f[row.name]} {
			if value != "" {
				err = errors.Join(err, row.set(&settings, value))
			}
		}
	}
	return settings, err
}

// disagreements has a sentence for each flag that says something else than the cluster does.
func (f Flags) disagreements(node string, settings cluster.Settings) (sentences []string) {
	for _, row := range settingTable {
		if given, actual := f[row.name], row.get(settings); given != "" && given != actual {
			remedy := fmt.Sprintf("Drop the flag, or run `coppice settings set %s '%s'`.", row.name, given)
			if row.name == "bucket" && actual != "" {
				remedy = "Drop the flag." // It may name a bucket that was left, and lacks the later packs.
			}
			sentences = append(sentences, fmt.Sprintf("%s was started with --%s=%s, which is ignored: the cluster's "+
				"setting is %q. %s", node, row.name, given, actual, remedy))
		}
	}
	return sentences
}

// reconcileFlags logs the flags of this node that are ignored. But first, a setting that has no value at
// all takes the one that every node was started with, so a rolling restart can give a cluster its bucket.
func (a *Agent) reconcileFlags(ctx context.Context) error {
	for _, row := range settingTable {
		given := a.cfg.Flags[row.name]
		if given == "" || row.get(a.State().Settings) != "" {
			continue
		}
		dissents := func(p *pong) bool { return p == nil || p.Flags[row.name] != given }
		if slices.ContainsFunc(a.pingAll(ctx, sortedNodes(a.State())), dissents) {
			continue
		}
		err := a.Update(ctx, func(s *cluster.State) error {
			if row.get(s.Settings) != "" {
				return nil
			}
			return row.set(&s.Settings, given)
		})
		if err != nil {
			return err
		}
	}
	for _, sentence := range a.cfg.Flags.disagreements(a.cfg.Self.Name, a.State().Settings) {
		slog.Warn(sentence)
	}
	return nil
}
