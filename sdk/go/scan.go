package tercet

import (
	"errors"
	"time"
)

// ErrOvertaken ends a scan that wrote nothing, and could not be shown one state of the store.
var ErrOvertaken = errors.New("tercet: over 8 MiB of the store changed during a scan: scan less at a time")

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
// transactions of half a millisecond, and rests between them.
//
// Until it writes, all its reads see the store as it was when it began. From its first write on they
// see the present store. If that write's visit had read something that has changed since, its writes
// are dropped and its key is visited again. If Scan returns an error, the writes of its earlier
// transactions stand.
func Scan(prefix, from string, visit func(tx *Tx, key string) bool) error {
	past := &snapshot{}
	defer past.close()
	for hasWritten := false; ; time.Sleep(time.Millisecond) {
		goesOn, isLost, keys, began := false, false, 0, time.Now()
		err := Transact(func(tx *Tx) error {
			if !hasWritten {
				past.showTo(tx)
			}
			tx.Keys(prefix, from, func(key string) bool {
				_, tx.sawPast = tx.pastValue(key)
				if tx.readsPast() {
					tx.beginPart(&origin{})
				}
				wantsMore := visit(tx, key)
				if !hasWritten && tx.writes > 0 {
					hasWritten = true
					past.forget()
					if tx.sawPast {
						tx.dropPart()
						store.writes, goesOn, from = store.writes[:0], true, key
						return false
					}
				}
				keys++
				goesOn = wantsMore && (keys >= sliceKeys || tx.writes >= sliceWrites ||
					len(store.writes) >= sliceBytes || time.Since(began) >= sliceTime)
				if goesOn {
					from = key + "\x00"
				}
				return wantsMore && !goesOn
			})
			isLost = past.isLost && !hasWritten
			return nil
		})
		if err == nil && !goesOn && isLost {
			return ErrOvertaken
		}
		if err != nil || !goesOn {
			return err
		}
	}
}
