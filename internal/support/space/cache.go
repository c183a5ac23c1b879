package space

import "os"

// CacheFile is a nameless file that only borrows its room. It does not grow on a disk that is getting full, and Check
// empties it before anything else is refused.
type CacheFile struct {
	*os.File
	dir     string
	emptied func()
}

// NewCacheFile calls emptied whenever the file has lost its contents.
func NewCacheFile(dir string, emptied func()) (*CacheFile, error) {
	c := &CacheFile{dir: dir, emptied: emptied}
	file, err := newNameless(dir, c)
	if err != nil {
		return nil, err
	}
	c.File = file
	return c, nil
}

// Fits reports whether a write may end at an offset. A cache that may not grow is to write over what it has.
func (c *CacheFile) Fits(end int64) bool {
	info, err := c.Stat()
	if err != nil || end <= info.Size() {
		return err == nil
	}
	d, err := Measure(c.dir)
	return err == nil && d.Room()-(end-info.Size()) >= d.Reserve()
}

// crowdedBy reports whether caches must make way for a write. That is well after they have stopped growing, or they
// would fill and be emptied by turns.
func (d Disk) crowdedBy(bytes int64) bool { return d.Room()-d.Reserve()/2 < bytes }

// emptyCaches empties those on the disk of a folder.
func emptyCaches(dir string) {
	eachNameless(dir, func(f namelessFile, _ int64) {
		if c := f.cache.Value(); c != nil && f.file.Value().Truncate(0) == nil {
			c.emptied()
		}
	})
}
