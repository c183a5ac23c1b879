// Package s3 keeps packs in a bucket of any S3-compatible engine.
//
// An object is a pack in the form that it has on a node's disk, each block followed by its checksum. So its bytes
// alone are enough to check it, and any tool may copy a bucket. The engine is not believed: an upload
// counts only once it has been read back.
//
// A Store is one address. A Bucket is the cluster's Store, guarded by the bucket marker.
package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/redial"
)

const (
	// format is the first part of every key below the prefix.
	format     = "v1"
	packSuffix = ".pack"

	// An attempt fails once the bucket has been silent for answerTimeout, and a request with all its
	// attempts once it has made no progress for requestTimeout.
	dialTimeout    = 2 * time.Second
	answerTimeout  = 10 * time.Second
	requestTimeout = time.Minute
	maxConnections = 256

	// minKeyLife is how long temporary keys must still last to sign a link, which ends with them. Git follows a link only after
	// it has read the rest of a clone.
	minKeyLife = 15 * time.Minute
)

// Address says where a bucket is.
type Address struct {
	Bucket, Prefix string
	// Endpoint is empty for Amazon's own service, and Region if the environment gives it.
	Endpoint, Region string
	// ByHost puts the bucket's name before the endpoint's host, and not in the path.
	ByHost bool
}

// ParseAddress reads s3://BUCKET[/PREFIX][?endpoint=URL][&region=NAME][&style=host].
func ParseAddress(s string) (Address, error) {
	const form = "write s3://BUCKET[/PREFIX][?endpoint=http://HOST:PORT][&region=NAME][&style=host]"
	u, err := url.Parse(s)
	if err != nil || u.Scheme != "s3" || u.Host == "" {
		return Address{}, errors.New("not the address of a bucket; " + form)
	}
	if u.User != nil {
		return Address{}, errors.New("a bucket's address may be logged, so it takes no keys; " +
			"set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	// An endpoint that was dropped for its spelling would send the packs to Amazon.
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return Address{}, errors.New("a bucket's options cannot be read; " + form)
	}
	a := Address{u.Host, strings.Trim(u.Path, "/"), query.Get("endpoint"), query.Get("region"), query.Get("style") == "host"}
	if !slices.Contains([]string{"", "host", "path"}, query.Get("style")) {
		return Address{}, errors.New("a bucket's style is host or path")
	}
	for option := range query {
		if !slices.Contains([]string{"endpoint", "region", "style"}, option) {
			return Address{}, fmt.Errorf("a bucket has no option %q; %s", option, form)
		}
	}
	hasScheme := strings.HasPrefix(a.Endpoint, "http://") || strings.HasPrefix(a.Endpoint, "https://")
	if a.Endpoint != "" && !hasScheme {
		return Address{}, errors.New("a bucket's endpoint must begin with http:// or https://")
	}
	return a, nil
}

// Store is the packstore.Store of a bucket.
type Store struct {
	client *s3.Client
	bucket string
	prefix string
	// suffix ends each key.
	suffix string
	// plain objects have no checksums among their bytes, since Git downloads them.
	plain bool
	// badWrite is the last upload that was read back, if the bucket had not kept it.
	badWrite atomic.Pointer[badWrite]
}

type badWrite struct {
	at  time.Time
	err error
}

// Open makes no request, so that a node can start while its bucket is down. Keys come from wherever
// the AWS SDK finds them: the environment, shared files, or the machine's role.
func Open(ctx context.Context, a Address) (*Store, error) {
	return openWith(ctx, a, answerTimeout, func(d *net.Dialer) { d.Timeout = dialTimeout })
}

func openWith(ctx context.Context, a Address, patience time.Duration, dialing func(*net.Dialer)) (*Store, error) {
	transport := awshttp.NewBuildableClient().WithDialerOptions(dialing)
	dialer := &redial.Dialer{Dialer: *transport.GetDialer()}
	transport = transport.WithTransportOptions(func(t *http.Transport) {
		t.DialContext = dialer.DialContext
		t.ResponseHeaderTimeout, t.DisableCompression = patience, true
		t.MaxConnsPerHost, t.MaxIdleConnsPerHost, t.MaxIdleConns = maxConnections, maxConnections, maxConnections
	})
	settings, err := config.LoadDefaultConfig(ctx, config.WithHTTPClient(transport))
	if err != nil {
		return nil, fmt.Errorf("loading the settings for bucket %s: %w", a.Bucket, err)
	}
	client := s3.NewFromConfig(settings, portable, func(o *s3.Options) {
		o.Region = cmp.Or(a.Region, o.Region, "us-east-1")
		if a.Endpoint != "" {
			o.BaseEndpoint = &a.Endpoint
		}
		o.UsePathStyle = o.BaseEndpoint != nil && !a.ByHost
		o.Retryer, o.HTTPClient = newRetryer(), watchedClient{o.HTTPClient}
	})
	return &Store{client: client, bucket: a.Bucket, prefix: path.Join(a.Prefix, format) + "/", suffix: packSuffix}, nil
}

func (s *Store) slotPrefix(slot cluster.Slot) string { return fmt.Sprintf("%s%04d/", s.prefix, slot) }

// key sorts as packstore.Name.Key does.
func (s *Store) key(name packstore.Name) *string {
	return new(fmt.Sprintf("%s%08x-%016x-%x%s", s.slotPrefix(name.Slot), name.Repo, name.Epoch, name.Nonce, s.suffix))
}

// parseKey undoes key.
func (s *Store) parseKey(key string) (name packstore.Name, ok bool) {
	var nonce []byte
	_, err := fmt.Sscanf(strings.TrimSuffix(strings.TrimPrefix(key, s.prefix), s.suffix),
		"%d/%x-%x-%x", &name.Slot, &name.Repo, &name.Epoch, &nonce)
	copy(name.Nonce[:], nonce)
	return name, err == nil && *s.key(name) == key
}

// request runs one operation, and sorts out its failure. Only the engine's word that a key does not
// exist is ErrGone: a missing bucket or a refused key is not.
func (s *Store) request(ctx context.Context, operation string, run func(context.Context) error) error {
	bounded, cancel := whileProgressing(ctx, requestTimeout)
	defer cancel()
	requests.WithLabelValues(operation).Inc()
	err := run(bounded)
	switch {
	case err == nil, errors.Is(err, packstore.ErrDamaged):
		return err
	case ctx.Err() != nil:
		return ctx.Err()
	case errorCode(err) == "NoSuchKey":
		return packstore.ErrGone
	case bounded.Err() != nil:
		err = fmt.Errorf("%s: %w", operation, context.Cause(bounded))
	}
	failures.Inc()
	return unavailable(fmt.Errorf("bucket %s: %s", s.bucket, err.Error()))
}

// failure is a packstore.ErrBucket that says only its cause.
type failure struct{ error }

func unavailable(cause error) error { return failure{cause} }

func (f failure) Unwrap() []error {
	return []error{packstore.ErrUnavailable, packstore.ErrBucket, f.error}
}

func errorCode(err error) string {
	var coded interface{ ErrorCode() string }
	if errors.As(err, &coded) {
		return coded.ErrorCode()
	}
	return ""
}

// presign returns a URL from which anyone can download an object, for a while.
func (s *Store) presign(ctx context.Context, name packstore.Name, ttl time.Duration) (string, error) {
	keys, err := s.client.Options().Credentials.Retrieve(ctx)
	if left := time.Until(keys.Expires); err == nil && keys.CanExpire {
		if left < min(ttl, minKeyLife) {
			return "", errors.New("the bucket's keys are about to expire")
		}
		ttl = min(ttl, left)
	}
	signed, err := s3.NewPresignClient(s.client).PresignGetObject(ctx,
		&s3.GetObjectInput{Bucket: &s.bucket, Key: s.key(name)}, s3.WithPresignExpires(ttl))
	if err != nil {
		return "", fmt.Errorf("signing a URL for %s: %w", name, err)
	}
	return signed.URL, nil
}
