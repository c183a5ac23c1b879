package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"coppice.dev/coppice/internal/store/packstore"
)

const (
	// readAttempts is how often a read is tried if its checksums fail. The engine may have another copy.
	readAttempts = 2
	// A download that is cut short is resumed up to maxResumes times, unless maxBarrenResumes bring no byte.
	maxResumes, maxBarrenResumes = 32, 3
)

// ReadBlocks implements packstore.Store, as a rule with one request.
func (s *Store) ReadBlocks(
	ctx context.Context, at packstore.Location, first int64, count int,
) (blocks [][]byte, err error) {
	start, end, err := at.Span(first, count)
	if err != nil || count == 0 {
		return nil, err
	}
	checksummed := make([]byte, packstore.ChecksummedSize(end-start))
	for range readAttempts {
		if err = s.get(ctx, s.key(at.Name), packstore.ChecksummedSize(start), checksummed); err == nil {
			blocks, err = packstore.VerifyBlocks(at.Name, first, checksummed)
		}
		if !errors.Is(err, packstore.ErrDamaged) {
			break
		}
	}
	switch {
	case errors.Is(err, packstore.ErrGone), errors.Is(err, packstore.ErrDamaged):
		return nil, &packstore.NoCopyError{Name: at.Name, Cause: fmt.Errorf("%s in bucket %s: %w", at.Name, s.bucket, err)}
	case err != nil:
		return nil, fmt.Errorf("%s: %w", at.Name, err)
	}
	return blocks, nil
}

// An engine that checks its disks never serves wrong bytes. It fails in one of these ways, which may also be an outage.
var (
	errBreaksOff = errors.New("every answer breaks off at the same byte")
	errRefused   = errors.New("the engine reports a fault of its own")
)

// get fills data from an offset of an object. If the answer is cut short, it asks for the rest.
func (s *Store) get(ctx context.Context, key *string, offset int64, data []byte) error {
	var symptom error
	err := s.request(ctx, "get", func(ctx context.Context) error {
		for resumes, barren := 0, 0; ; resumes++ {
			n, answered, err := s.getOnce(ctx, key, offset, data)
			if n == 0 {
				barren++
			}
			brokeOff, givesUp := err != nil && answered, resumes == maxResumes || barren == maxBarrenResumes
			offset, data = offset+int64(n), data[n:]
			if !brokeOff || givesUp {
				symptom = s.diagnose(ctx, key, offset, err)
				return err
			}
			requests.WithLabelValues("resume").Inc()
		}
	})
	if symptom != nil {
		return fmt.Errorf("%w, and %w", err, symptom)
	}
	return err
}

// diagnose says whether the failure of a download at an offset may be the object's own.
func (s *Store) diagnose(ctx context.Context, key *string, offset int64, failure error) error {
	if answer, answered := errors.AsType[*awshttp.ResponseError](failure); answered {
		if answer.HTTPStatusCode() >= http.StatusInternalServerError && errorCode(failure) != "SlowDown" {
			return errRefused
		}
	} else if errors.Is(failure, io.ErrUnexpectedEOF) {
		if _, answered, err := s.getOnce(ctx, key, offset, make([]byte, 1)); answered && errors.Is(err, io.ErrUnexpectedEOF) {
			return errBreaksOff
		}
	}
	return nil
}

// blame lays a failed read on the pack, if it has one of those symptoms while the marker can be downloaded.
func (s *Store) blame(ctx context.Context, clusterID string, name packstore.Name, failure error) error {
	if !errors.Is(failure, errBreaksOff) && !errors.Is(failure, errRefused) {
		return failure
	}
	m, err := s.readMarker(ctx, clusterID)
	if err == nil {
		err = s.get(ctx, s.serialKey(clusterID, m[0]), 0, make([]byte, len(clusterID)))
	}
	switch {
	case err != nil:
		return failure
	case errors.Is(failure, errRefused):
		return fmt.Errorf("%w, but %w", failure, packstore.ErrWithheld)
	}
	return &packstore.NoCopyError{Name: name, Cause: fmt.Errorf("%s: %w", failure.Error(), packstore.ErrDamaged)}
}

// getWhole returns a small object, or as much of it as maxBytes.
func (s *Store) getWhole(ctx context.Context, key *string, maxBytes int64) (data []byte, err error) {
	err = s.request(ctx, "get", func(ctx context.Context) error {
		out, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: key})
		if err != nil {
			return err
		}
		defer out.Body.Close()
		data, err = io.ReadAll(io.LimitReader(out.Body, maxBytes))
		return err
	})
	return data, err
}

// getOnce returns how much of data it filled, and whether the engine had begun a sound answer.
func (s *Store) getOnce(ctx context.Context, key *string, offset int64, data []byte) (n int, answered bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	end := offset + int64(len(data))
	out, err := s.client.GetObject(ctx, &s3.GetObjectInput{
		Bucket: &s.bucket, Key: key, Range: new(fmt.Sprintf("bytes=%d-%d", offset, end-1)),
	})
	if errorCode(err) == "InvalidRange" {
		return 0, false, errTooShort
	} else if err != nil {
		return 0, false, err
	}
	defer out.Body.Close()
	var from, to, size int64
	if out.ContentRange != nil {
		if _, err := fmt.Sscanf(*out.ContentRange, "bytes %d-%d/%d", &from, &to, &size); err == nil && size < end {
			return 0, false, errTooShort
		}
	}
	stalled := time.AfterFunc(answerTimeout, cancel)
	defer stalled.Stop()
	n, err = io.ReadFull(out.Body, data)
	return n, true, err
}

var errTooShort = fmt.Errorf("the object is too short: %w", packstore.ErrDamaged)
