package node

import (
	"errors"
	"net"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"coppice.dev/coppice/internal/support/typed"
)

// addressList is a flag that may be repeated. It takes a list as people and templates write one: with commas, spaces or
// lines between the addresses, and perhaps in brackets, as Go or JSON prints it.
type addressList []string

func (l *addressList) String() string { return strings.Join(*l, ",") }
func (l *addressList) Type() string   { return "addresses" }

func (l *addressList) Set(list string) error {
	if left := typed.Placeholder(list); left != "" {
		return unfilled(left)
	}
	if inner, closes := strings.CutSuffix(strings.TrimSpace(list), "]"); closes { // An address ends in its port.
		list = strings.TrimPrefix(inner, "[")
	}
	entries := strings.Split(list, ",")
	for _, entry := range entries {
		addrs := strings.FieldsFunc(entry, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`"'`, r) })
		if len(addrs) == 0 && len(entries) > 1 { // Without it there could be fewer founders than were meant.
			return errors.New("an entry of the list is empty")
		}
		*l = append(*l, addrs...)
	}
	return nil
}

func (c *Config) completeAddresses() error {
	host, port, err := net.SplitHostPort(c.Listen)
	if err != nil {
		return badKey("listen", "%w", err)
	}
	if _, _, err := net.SplitHostPort(c.SSH); c.SSH != "" && err != nil {
		return badKey("ssh", "%w", err)
	}
	if c.Advertise == "" {
		if isAnyHost(host) {
			host, _ = os.Hostname()
		}
		c.Advertise = net.JoinHostPort(host, port)
	}
	if err := checkReachable("advertise", c.Advertise); err != nil {
		return err
	}
	if len(c.Peers) == 0 {
		c.Peers = []string{c.Advertise}
	}
	for i, peer := range c.Peers {
		if err := checkReachable("peers", peer); err != nil {
			return err
		}
		if slices.Contains(c.Peers[:i], peer) {
			return badKey("peers", "%s is listed twice", peer)
		}
	}
	return c.completeURL()
}

func (c *Config) completeURL() error {
	host, port, err := net.SplitHostPort(c.HTTP)
	if err != nil {
		return badKey("http", "%w", err)
	}
	if c.PublicURL == "" {
		if isAnyHost(host) {
			host, _, _ = net.SplitHostPort(c.Advertise)
		}
		scheme := "http://"
		if c.TLSCert != "" {
			scheme = "https://"
		}
		c.PublicURL = scheme + net.JoinHostPort(host, port)
	}
	if !isWebURL(c.PublicURL) {
		return badKey("public-url", "it must look like https://git.example.com")
	}
	if c.PackURL != "" && !isWebURL(c.PackURL) {
		return badKey("pack-url", "it must look like https://cdn.example.com")
	}
	return nil
}

// isWebURL reports whether clients could fetch from text with a path put after it.
func isWebURL(text string) bool {
	u, err := url.Parse(text)
	return err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != "" && u.User == nil &&
		!strings.ContainsAny(text, "?#")
}

func isAnyHost(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

func checkReachable(key, addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if number, _ := strconv.ParseUint(port, 10, 16); err != nil || isAnyHost(host) || number == 0 {
		return badKey(key, "%q is not an address that another machine can call; it must look like git1:7700", addr)
	}
	return nil
}
