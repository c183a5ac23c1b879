package mend

// The tests' listings take several pages.
func init() { maxDamaged = 3 }
