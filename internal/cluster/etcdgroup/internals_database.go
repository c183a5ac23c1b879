package etcdgroup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/coreos/go-semver/semver"
	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// The database of a stopped member.
//
// etcd would end the process on finding it damaged. This assumes etcd's buckets and their encodings, and the headers of
// bbolt's pages (pages.go).

func (p *Progress) readDatabase(dir string) error {
	return p.readDatabaseAt(datadir.ToBackendFileName(dir), nil)
}

func (p *Progress) readDatabaseAt(path string, required []backend.Bucket) error {
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return fmt.Errorf("opening the database: %w", err)
	}
	defer db.Close()
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("opening the database: %w", err)
	}
	defer file.Close()
	// bbolt maps the file with read-ahead off, so after a boot the scan would wait for the disk at every page.
	_, _ = io.Copy(io.Discard, file) // A page that cannot be read matters only if the scan needs it.
	found := contents{Progress: p, damaged: map[string]bool{}}
	err = db.View(func(tx *bolt.Tx) error {
		pages := newPageWalk(file, tx)
		if err := pages.check(tx.Cursor().Bucket()); err != nil {
			return err
		}
		for _, bucket := range required {
			if tx.Bucket(bucket.Name()) == nil {
				return fmt.Errorf("the database lacks the bucket %q", bucket.Name())
			}
		}
		return tx.ForEach(func(name []byte, bucket *bolt.Bucket) error {
			if err := pages.check(bucket); err != nil {
				return err
			}
			if bytes.Equal(name, changesBucket.Name()) && found.readSoundChanges(bucket) {
				return nil
			}
			return found.readRows(name, bucket, nil, nil)
		})
	})
	return cmp.Or(err, found.check())
}

// contents is what a scan of a database has found.
type contents struct {
	*Progress
	// appliedChecksum is stored beside Applied, and also covers memberKeys.
	appliedChecksum []byte
	memberKeys      tally
	// revision is that of the last change, and compacted the one before which history has been dropped.
	revision, compacted int64
	// damaged has the keys whose latest rows are damaged.
	damaged            map[string]bool
	tally, storedTally tally
}

var errOutOfOrder = errors.New("the database is out of order")

// readRows reads a bucket from one of its keys up to another. Nil is no bound.
func (c *contents) readRows(name []byte, bucket *bolt.Bucket, from, to []byte) error {
	rows, search := bucket.Cursor(), bucket.Cursor()
	key, value := rows.First()
	if from != nil {
		key, value = rows.Seek(from)
	}
	for previous := []byte(nil); key != nil && (to == nil || !bytes.Equal(key, to)); key, value = rows.Next() {
		// A search goes through the inner pages, which a scan hardly reads.
		foundKey, foundValue := search.Seek(key)
		isFound := bytes.Equal(foundKey, key) && bytes.Equal(foundValue, value)
		if bytes.Compare(previous, key) >= 0 || !isFound {
			return errOutOfOrder
		}
		if err := c.readRow(name, key, value); err != nil {
			return err
		}
		previous = key
	}
	if !bytes.Equal(key, to) {
		return errOutOfOrder
	}
	return nil
}

// readSoundChanges is a quicker readRows for the changes. It gives up at any damage, since later rows say whether that matters.
func (c *contents) readSoundChanges(bucket *bolt.Bucket) (done bool) {
	rows, bounds := bucket.Cursor(), [][]byte{nil}
	last, _ := rows.Last()
	if last == nil {
		return false
	}
	for _, revision := range partsBefore(mvcc.BytesToRev(last).Main) {
		if place, _ := rows.Seek(placeOf(revision)); bytes.Compare(place, bounds[len(bounds)-1]) > 0 {
			bounds = append(bounds, place)
		}
	}
	parts, err := readParts(append(bounds, nil), func(from, to []byte) (contents, error) {
		part := contents{damaged: map[string]bool{}}
		err := part.readRows(changesBucket.Name(), bucket, from, to)
		return part, err
	})
	if err != nil || slices.ContainsFunc(parts, func(part contents) bool { return len(part.damaged) > 0 }) {
		return false
	}
	for _, part := range parts {
		c.revision, c.tally = part.revision, c.tally+part.tally
	}
	return true
}

func (c *contents) readRow(bucket, key, value []byte) (err error) {
	inMeta := func(name []byte) bool { return bytes.Equal(bucket, schema.Meta.Name()) && bytes.Equal(key, name) }
	switch {
	case bytes.Equal(bucket, changesBucket.Name()):
		return c.readChange(key, value)
	case bytes.Equal(bucket, schema.Members.Name()):
		return c.readMember(key, value)
	case inMeta(schema.MetaConsistentIndexKeyName):
		c.Applied = binary.BigEndian.Uint64(value)
	case inMeta(appliedChecksumKey):
		c.appliedChecksum = bytes.Clone(value)
	case inMeta(termsKey):
		c.Terms, err = decodeTerms(value)
	case inMeta(openingsKey):
		c.Openings, err = decodeOpenings(value)
	case inMeta(tallyKey):
		c.storedTally = tally(binary.BigEndian.Uint64(value))
	case inMeta(compactionKey), inMeta(schema.FinishedCompactKeyName):
		c.compacted = max(c.compacted, mvcc.BytesToRev(value).Main)
	default:
		return decodeOwnRow(bucket, key, value)
	}
	return err
}

// decodeOwnRow fails for a row of etcd's own, which has no checksum, if etcd would end the process on finding it in a copy.
func decodeOwnRow(bucket, key, value []byte) error {
	switch {
	case bytes.Equal(bucket, schema.Alarm.Name()):
		return proto.Unmarshal(key, new(pb.AlarmMember))
	case bytes.Equal(bucket, schema.MembersRemoved.Name()):
		_, err := types.IDFromString(string(key))
		return err
	case bytes.Equal(bucket, schema.Cluster.Name()) && bytes.Equal(key, schema.ClusterClusterVersionKeyName):
		stored, err := semver.NewVersion(string(value))
		own := semver.New(version.Version)
		if err != nil || (semver.Version{Major: own.Major, Minor: own.Minor}).LessThan(*stored) {
			return fmt.Errorf("the database names %q as etcd's version", value)
		}
	}
	return nil
}

func (c *contents) readChange(place, row []byte) error {
	c.revision = mvcc.BytesToRev(place).Main
	c.tally.add(place)
	sound := isSound(place, row)
	if sound && len(c.damaged) == 0 {
		return nil
	}
	var change mvccpb.KeyValue
	if err := proto.Unmarshal(row, &change); err != nil {
		return err
	}
	switch {
	case sound:
		delete(c.damaged, string(change.Key))
	case belongsTo(place, row, change.Key):
		c.damaged[string(change.Key)] = true
	default:
		return errors.New("a row is damaged, and its key with it")
	}
	return nil
}

// readMember needs no checksum of the row, which gives the member's ID and address twice, and "isLearner" is spelt right or not at all.
func (c *contents) readMember(key, row []byte) error {
	var member membership.Member
	if err := json.Unmarshal(row, &member); err != nil {
		return err
	}
	again, err := json.Marshal(member)
	isAsWritten := err == nil && bytes.Equal(again, row)
	isConsistent := bytes.Equal(key, schema.BackendMemberKey(member.ID)) && slices.Equal(member.PeerURLs, []string{peerURL(member.Name)})
	if !isAsWritten || !isConsistent {
		return fmt.Errorf("the row of a member is damaged: %q", row)
	}
	c.memberKeys.add(key)
	c.Members = append(c.Members, membersOf([]*membership.Member{&member})...)
	slices.SortFunc(c.Members, func(a, b MemberInfo) int { return cmp.Compare(a.ID, b.ID) })
	return nil
}

// check lets an only voter start with damaged rows if it knows their keys, since it then refuses to read just those.
// After any other damage, some key would look absent, or would have an old value.
func (c *contents) check() error {
	switch {
	case !bytes.Equal(c.appliedChecksum, checksumOfApplied(c.Applied, c.memberKeys)):
		return errors.New("the index of the last entry applied, or the list of members, fails its checksum")
	case c.compacted > max(c.revision, 1): // A compaction keeps the changes of its own revision.
		return errors.New("the database is compacted beyond its last change")
	case c.tally != c.storedTally:
		return errors.New("the database has lost rows, or gained some")
	case len(c.damaged) == 0:
		return nil
	}
	damage := fmt.Errorf("%d rows fail their checksums", len(c.damaged))
	if c.Members.hasOnlyVoter(c.MemberID) {
		slog.Error("the only copy of a group's data is damaged; restore a backup", "error", damage)
		return nil
	}
	return damage
}
