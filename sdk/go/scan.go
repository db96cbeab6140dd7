package tercet

import "time"

// A transaction of a scan ends at the first of these. Time alone would not do, since the clock stands
// in a pause of the cluster.
const (
	sliceTime   = 500 * time.Microsecond
	sliceKeys   = 2000
	sliceWrites = 100
	sliceBytes  = 256 << 10
)

// Scan gives visit the keys that begin with prefix and are not before from, in the order of their
// bytes, for as long as it returns true. Unlike Keys it lets other requests in: it works in
// transactions of half a millisecond, and rests between them. So it sees what others write ahead of
// it. If it returns an error, the writes of its earlier transactions stand.
func Scan(prefix, from string, visit func(tx *Tx, key string) bool) error {
	for {
		goesOn, keys, began := false, 0, time.Now()
		err := Transact(func(tx *Tx) error {
			tx.Keys(prefix, from, func(key string) bool {
				if !visit(tx, key) {
					return false
				}
				keys++
				goesOn = keys >= sliceKeys || tx.writes >= sliceWrites || len(store.writes) >= sliceBytes ||
					time.Since(began) >= sliceTime
				if goesOn {
					from = key + "\x00"
				}
				return !goesOn
			})
			return nil
		})
		if err != nil || !goesOn {
			return err
		}
		time.Sleep(time.Millisecond)
	}
}
