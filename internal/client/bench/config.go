package bench

import (
	"errors"
	"io"
	"net"
	"net/url"
	"slices"
	"time"
)

// Config describes a run.
type Config struct {
	Target
	Progress io.Writer

	Warmup, Duration time.Duration // in whole seconds
	Cooldown         time.Duration // after those, in which only the timeline is measured
	Timeout          time.Duration // after which an operation is a miss
	Files            int           // in the first commit, if the repository is empty

	// Audit has every branch of the run fetched whole at the end. Otherwise only the tips of those in use are read. It is off since
	// it keeps each push in memory. Turn it on when nodes are to fail (journal/scaling-out.md).
	Audit bool

	SSH   bool   // whether to use a cluster's ports for SSH, with a key that the run adds
	From  net.IP // the address to call from, if not the usual one
	Fleet string // "stored" or "minted" gives each user and each reader such a token of its own

	// MaxCommands bounds the commands that are under way, and so the generator's memory. One that falls due beyond it is a miss.
	MaxCommands int

	Rate    float64 // pushes a second, arriving at random whatever the server does
	Surge   float64 // multiplies Rate and Reads in the measured time, if it is over 1
	Herd    int     // further pushes, which all fall due as the measured time begins
	Clients int     // if set, so many clients push without pause instead
	Users   int     // each working on one branch at a time
	Skew    float64 // the busiest fraction f of users make the fraction f^(1/Skew) of pushes

	Force  float64 // the chance that a push amends its branch's last commit
	Finish float64 // the chance that a user is done with a branch, and will start another
	Keep   float64 // the fraction of finished branches that are not deleted

	Fetches float64 // after each push, of its branch, by name
	Reads   float64 // such fetches a second of whichever branch was pushed last, however few pushes succeed
	NoTags  bool
	Scatter float64 // the fraction of those fetches whose requests each reach another node
	Polls   float64 // plain fetches a second that find nothing new

	// Ordinary plays an ordinary day, which ordinary.go describes.
	Ordinary bool
	Own      int     // the branches that a user then owns, on average
	Plain    float64 // the plain fetches that users then make for each push

	TrunkRate float64 // changes a minute that reach trunk by fetch, rebase and push
	QueueRate float64 // changes a minute that reach it through refs/for/main, from stale clones
	Racers    int     // writers that race for trunk without pause
	RacerName string  // the user name that they share, if any

	ReleaseRate float64 // new tags a minute, which every default fetch is listed

	GitClients int // stock git processes, each pushing and fetching once a second

	Starts float64 // sparse clones a second
	Pulls  float64 // pulls a second in such clones
	Behind int     // how many commits those lack when the run starts, on average
	// Simulate is the fraction of those starts and pulls that are not made by stock git.
	Simulate float64
}

// Defaults returns a light load that a laptop, or stock Git, can bear.
func Defaults() Config {
	return Config{
		Progress: io.Discard, Warmup: 3 * time.Second, Duration: 20 * time.Second, Timeout: 10 * time.Second,
		Files: 20_000, Rate: 100, Users: 400, Skew: 3, Force: 0.1, Finish: 0.1, Fetches: 1, TrunkRate: 60, Behind: 4000,
		MaxCommands: 16_000, Own: 67, Plain: 0.75,
	}
}

func (c *Config) check() error {
	needsKey := slices.ContainsFunc(c.URLs, func(u *url.URL) bool { return u.Scheme == "ssh" })
	needsHTTP := c.Fleet != "" || max(c.Scatter, c.Starts, c.Pulls, float64(c.GitClients)) > 0
	tooShort := c.Duration < time.Second || c.Warmup < 0
	wholeSeconds := c.Duration%time.Second == 0 && c.Warmup%time.Second == 0
	usesSSH := needsKey || c.SSH
	switch {
	case needsKey && c.Key == nil:
		return errors.New("a URL of SSH needs --ssh-key")
	case needsHTTP && usesSSH:
		return errors.New("fleets, scattered fetches, sandboxes and stock git processes need HTTP")
	case !slices.Contains([]string{"", fleetStored, fleetMinted}, c.Fleet):
		return errors.New("a fleet's tokens must be stored or minted")
	case len(c.URLs) == 0:
		return errors.New("there is no repository to push to")
	case tooShort || !wholeSeconds:
		return errors.New("the duration and the warm-up must be whole seconds")
	case c.Users < max(1, c.Clients):
		return errors.New("there must be at least one user, and one for each client")
	case c.MaxCommands < 1:
		return errors.New("at least one command must be allowed at a time")
	case c.Ordinary && (c.Own < 1 || c.Plain < 0):
		return errors.New("users must own at least one branch each, and cannot make fewer than no plain fetches")
	case c.Pulls > 0 && c.Behind < 1:
		return errors.New("clones that pull must be at least one commit behind")
	case c.Skew < 1:
		return errors.New("the skew must be at least 1, which spreads pushes evenly")
	case min(c.Force, c.Finish, c.Keep) < 0 || max(c.Force+c.Finish, c.Keep) > 1:
		return errors.New("the chances of forcing, finishing and keeping must lie between 0 and 1")
	}
	return nil
}
