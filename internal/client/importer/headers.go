package importer

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	// extraHeader matches an entry of `git config --list -z`. It takes any URL, with the dot before it, and the value.
	extraHeader   = regexp.MustCompile(`^http(\..+)?\.extraheader\n((?s).*)`)
	overHTTP      = regexp.MustCompile(`(?i)^https?://`)
	authorization = regexp.MustCompile(`(?i)^\s*authorization\s*[:;]`)
)

// headerSettings has Git and git-lfs send the user's own headers to a URL, with the token in place of any Authorization.
// Both prefer the settings for the nearest URL. Git adds those to any that it has met before, unless an empty one comes between.
func (t Target) headerSettings(ctx context.Context, source *Source, url string) (settings []string, _ error) {
	rewritten, err := source.Git(ctx, nil, "", "ls-remote", "--get-url", url) // by any insteadOf
	if url = strings.Join(rewritten, ""); err != nil || !overHTTP.MatchString(url) {
		return nil, err
	}
	settings = []string{"http." + url + ".proactiveAuth", "none"} // or Git would ask for a password
	own, err := source.headersFor(ctx, url)
	own = slices.DeleteFunc(own, authorization.MatchString)
	for _, header := range slices.Concat([]string{""}, own, []string{"Authorization: " + t.authorization()}) {
		settings = append(settings, "http."+url+".extraHeader", header)
	}
	return settings, err
}

// headersFor returns the headers that the user's settings have Git send to a URL.
func (s *Source) headersFor(ctx context.Context, url string) (headers []string, _ error) {
	var list strings.Builder
	if err := s.run(ctx, nil, nil, &list, "config", "--list", "-z"); err != nil {
		return nil, err
	}
	// An entry applies if it matches no worse than any before it. Git names only the last such, so it is asked after each.
	soFar := []string{"coppice.entry", "none"}
	for i, entry := range strings.Split(list.String(), "\x00") {
		match := extraHeader.FindStringSubmatch(entry)
		if match == nil {
			continue
		}
		scope, header, number := match[1], match[2], strconv.Itoa(i)
		soFar = append(soFar, "coppice"+scope+".entry", number)
		switch last, err := s.Git(ctx, Settings(soFar...), "", "config", "--get-urlmatch", "coppice.entry", url); {
		case err != nil:
			return nil, err
		case !slices.Contains(last, number):
		case header == "":
			headers = nil
		default:
			headers = append(headers, header)
		}
	}
	return headers, nil
}
