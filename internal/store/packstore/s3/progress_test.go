package s3

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"coppice.dev/coppice/internal/support/wait"
)

// slowLink takes so many bytes of a request each second.
type slowLink int64

func (l slowLink) Do(r *http.Request) (*http.Response, error) {
	for wait.For(r.Context(), time.Second) {
		if n, _ := io.CopyN(io.Discard, r.Body, int64(l)); n < int64(l) {
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
		}
	}
	return nil, r.Context().Err()
}

func TestAnUploadGoesOnForAsLongAsItMakesProgress(t *testing.T) {
	for link, ends := range map[slowLink]bool{4 << 10: true, 1: false} {
		synctest.Test(t, func(t *testing.T) {
			options := s3.Options{Region: "us-east-1", Credentials: aws.AnonymousCredentials{}, HTTPClient: watchedClient{link}}
			files, began := Files{&Store{client: s3.New(options, portable), bucket: "packs"}}, time.Now()
			err := files.Put(t.Context(), "data/a", make([]byte, 1<<20))
			if took := time.Since(began); (err == nil) != ends || (took > requestTimeout) != ends {
				t.Errorf("at %d bytes a second, after %v: %v", link, took, err)
			}
		})
	}
}
