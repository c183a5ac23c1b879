package node

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/repo/encoded"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/store/packstore/s3"
	"coppice.dev/coppice/internal/support/timeouts"
)

// Config is everything that an operator can set. Each field has one key, which is the name of its
// flag; see Load.
type Config struct {
	Name, Zone string
	Roles      cluster.Roles
	Dir        string

	Listen, Advertise string
	Peers             []string
	Expect            int
	AllowOneReplica   bool
	SecretFile        string
	// Secret has no flag, since anyone on the machine can read a command line.
	Secret string
	// OldSecret is accepted beside Secret during a rotation.
	OldSecret, OldSecretFile string
	// secrets is every form of those two that the node accepts, with Secret first.
	secrets auth.Secrets

	HTTP, PublicURL string
	TLSCert, TLSKey string
	SSH             string
	PackURL         string

	Bucket      string
	BucketLinks bool

	Grace, ReplaceAfter time.Duration
	RoundTrip, Drain    time.Duration
	CacheMemoryMiB      int64
	CacheDiskMiB        int64
	CheckoutDiskMiB     int64
	LogLevel            slog.Level
	LogJSON             bool
	SlowRequest         time.Duration

	// Hurried is no key. It reports whether the operator has asked twice for the node to stop.
	Hurried func() bool
}

// Flags defines the keys that tell one node from another.
func (c *Config) Flags(flags *pflag.FlagSet) {
	host, _ := os.Hostname()
	flags.StringVar(&c.Name, "name", host, "the node's `name`, which it keeps for life")
	flags.StringVar(&c.Zone, "zone", "",
		"the rack or data centre that may fail with it; replicas are spread over zones")
	flags.TextVar(&c.Roles, "roles", cluster.AllRoles, "the `jobs` that it does")
	flags.StringVar(&c.Dir, "dir", "/var/lib/coppice", "the `folder` for its data")

	flags.StringVar(&c.Listen, "listen", ":7700", "the `address` to listen on for other nodes")
	flags.StringVar(&c.Advertise, "advertise", "",
		"the `address` at which other nodes reach it, which it keeps for life "+
			"(default: --listen, with this machine's name if that has no host)")
	flags.Var((*addressList)(&c.Peers), "peers",
		"the advertised `addresses` of a new cluster's 1, 3 or 5 founders, or of other nodes in the cluster to join; "+
			"an empty node that lists only itself founds a new cluster, which keeps one copy of everything (default: this node alone)")
	// With expect, a new cluster's shards start where they will stay. What that saves was not measured. It is off because
	// the cluster serves nothing until so many nodes are there. Set it when you found a cluster of many more nodes than its
	// founders. See journal/off-by-default.md.
	flags.IntVar(&c.Expect, "expect", 0, "when founding, wait for this `many` nodes before placing the shards")
	// With allow-one-replica, a lone node can move to another machine, or share its data among several. It is off because
	// the loss of any of those then loses data. Turn it on for a move, or for data that is kept elsewhere. See journal/one-founder.md.
	flags.BoolVar(&c.AllowOneReplica, "allow-one-replica", false,
		"let nodes join a cluster that one node founded, though it keeps one copy of everything")
	flags.StringVar(&c.SecretFile, "secret-file", "",
		"the `file` that holds the cluster's secret; or set COPPICE_SECRET")
	flags.StringVar(&c.OldSecretFile, "old-secret-file", "",
		"during a rotation, the `file` that holds the secret being replaced; or set COPPICE_OLD_SECRET")

	flags.StringVar(&c.HTTP, "http", ":7400", "the `address` to listen on for Git, the API and health checks")
	flags.StringVar(&c.PublicURL, "public-url", "",
		"the `URL` at which clients reach it (default: from --advertise and --http)")
	// HTTPS keeps tokens, which travel as passwords, from being overheard. Its cost was not measured. It is off because it
	// needs a certificate that clients trust. Turn it on unless a load balancer serves HTTPS in front of the nodes.
	// See journal/trying-the-deployment.md.
	flags.StringVar(&c.TLSCert, "tls-cert", "",
		"serve HTTPS with the certificate in this `file`, which is reloaded when it changes")
	flags.StringVar(&c.TLSKey, "tls-key", "", "the `file` that holds that certificate's key")
	// SSH lets people use keys in place of tokens. No gain in speed was measured, and its advertisements go uncompressed.
	// It is off because it opens another port, and HTTP serves every Git command. Turn it on for clients that have only
	// a key. See journal/bugs/narrow-prune.md for the advertisements, and journal/bugs/ssh-backlog-memory.md for its bounds.
	flags.StringVar(&c.SSH, "ssh", "", "the `address` to listen on for Git over SSH (default: none)")
}

// SharedFlags defines the keys that are usually the same on every node. `coppice dev` passes them on.
func (c *Config) SharedFlags(flags *pflag.FlagSet) {
	// A bucket takes bulk history off the nodes' disks. The space that it saves was not measured. It is off because it is
	// another service to run and trust, and makes no push faster: in one run p99 rose from 12.5 to 30 ms, and CPU from 9.7
	// to 13.4 ms a push. Turn it on when history, times the replicas, outgrows the disks. See journal/bucket-or-nodes.md.
	flags.StringVar(&c.Bucket, "bucket", "", "when founding, keep merged and aged packs at this `address`: "+
		"s3://BUCKET[/PREFIX][?endpoint=URL][&region=NAME][&style=host]; keys come from the usual AWS variables and files")
	// With bucket-links, clones take old history from the bucket and not through a gateway. That gain was not measured.
	// It is off because clients may be unable to reach the bucket, which must also keep a second copy of that history for
	// a day or two. Turn it on if they can, and clones fill the gateways' links. See journal/pack-links.md.
	flags.BoolVar(&c.BucketLinks, "bucket-links", false,
		"send clients that take packfile-uris to presigned URLs of the bucket, which they must be able to reach")
	flags.DurationVar(&c.Grace, "grace", 0,
		"when founding, how long the cluster keeps packs that nothing names (default 1h); see \"coppice settings\"")
	flags.DurationVar(&c.ReplaceAfter, "replace-after", 0,
		"when founding, how long the cluster waits before it replaces a silent node (default 10m)")
	flags.DurationVar(&c.RoundTrip, "round-trip", timeouts.DefaultRoundTrip,
		"the longest usual round trip between two nodes, from which timeouts are derived; the same on every node")
	flags.DurationVar(&c.Drain, "drain", 3*time.Second,
		"how long a stopping node still takes requests; a second signal cuts that short")
	flags.Int64Var(&c.CacheMemoryMiB, "cache-memory", 192, "`MiB` of memory for caching packs and objects")
	flags.Int64Var(&c.CacheDiskMiB, "cache-disk", 2048, "`MiB` of disk for caching packs that are kept elsewhere")
	flags.Int64Var(&c.CheckoutDiskMiB, "checkout-disk", encoded.DefaultBytes>>20,
		"`MiB` of disk for caching objects that fetches had to encode again")
	// With pack-url, a CDN serves nearly all of a clone: one of Git's history took 120 MB from its link, and 49 KB inline.
	// The gain with a real CDN was not measured. It is off because it needs one, and its links work with no token for up
	// to two hours. Turn it on if that is acceptable, and clones fill the gateways' links. See journal/pack-links.md.
	flags.StringVar(&c.PackURL, "pack-url", "",
		"the `URL` of a CDN in front of the gateways, for clients that take packfile-uris")
	flags.TextVar(&c.LogLevel, "log-level", slog.LevelInfo,
		"the lowest `level` to log: debug, info, warn or error")
	flags.DurationVar(&c.SlowRequest, "slow-request", gateway.DefaultSlowRequest,
		"log where the time went for each request that takes this long")
	// JSON is easier for a program to parse, and is off because text is easier for a person to read. Turn it on for a
	// collector of logs. See journal/off-by-default.md.
	flags.BoolVar(&c.LogJSON, "log-json", false, "log in JSON")
}

// Settings returns the keys that were given, of those that belong to the whole cluster.
func (c *Config) Settings() catalog.Flags {
	given := catalog.Flags{"grace": c.Grace.String(), "replace-after": c.ReplaceAfter.String(), "bucket": c.Bucket}
	maps.DeleteFunc(given, func(_, value string) bool { return value == "" || value == "0s" })
	return given
}

// badKey is the form of every complaint about the configuration.
func badKey(key, format string, args ...any) error {
	return fmt.Errorf("%s: %w", key, fmt.Errorf(format, args...))
}

var nodeName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Complete fills in what follows from other keys, and refuses a configuration that cannot work.
func (c *Config) Complete() error {
	if err := errors.Join(c.LoadSecret(), c.loadOldSecret(), c.completeAddresses(), c.checkBucket()); err != nil {
		return err
	}
	switch {
	case !nodeName.MatchString(c.Name):
		return badKey("name", "%q is not a name; use up to 63 letters, digits, dots, dashes and underscores", c.Name)
	case c.Roles == 0:
		return badKey("roles", "choose at least one of %s", cluster.AllRoles)
	case c.Dir == "":
		return badKey("dir", "name a folder for this node's data")
	case c.founder() && !c.Roles.Has(cluster.RoleRefs):
		return badKey("roles", "a founder needs the refs role")
	case (c.TLSCert == "") != (c.TLSKey == ""):
		return badKey("tls-cert", "set it together with tls-key")
	case c.RoundTrip > timeouts.MaxRoundTrip:
		return badKey("round-trip", "it can be %v at most", timeouts.MaxRoundTrip)
	}
	for key, value := range map[string]int64{
		"expect": int64(c.Expect), "grace": int64(c.Grace), "replace-after": int64(c.ReplaceAfter),
		"drain": int64(c.Drain), "cache-memory": c.CacheMemoryMiB - 1, "cache-disk": c.CacheDiskMiB,
		"checkout-disk": c.CheckoutDiskMiB - 1, "round-trip": int64(c.RoundTrip),
	} {
		if value < 0 {
			return badKey(key, "too small")
		}
	}
	return nil
}

func (c *Config) checkBucket() error {
	if _, err := s3.ParseAddress(c.Bucket); c.Bucket != "" && err != nil {
		return badKey("bucket", "%w", err)
	}
	return nil
}

func (c *Config) listsItself() bool { return slices.Contains(c.Peers, c.Advertise) }

// founder reports whether the peers could found a cluster, with this node as one of them.
func (c *Config) founder() bool {
	return c.listsItself() && slices.Contains([]int{1, 3, 5}, len(c.Peers))
}

// seeds are the addresses at which to find the cluster. They include this node's only if it is a founder.
func (c *Config) seeds() []string {
	if c.founder() {
		return c.Peers
	}
	return c.otherPeers()
}

func (c *Config) otherPeers() []string {
	return slices.DeleteFunc(slices.Clone(c.Peers), func(addr string) bool { return addr == c.Advertise })
}
