package tercet

import "time"

// Scan gives visit the keys that begin with prefix and are not before from, in the order of their
// bytes, for as long as it returns true. Unlike Keys it lets other requests in: it works in
// transactions of half a millisecond, and rests between them. So it sees what others write ahead of
// it. If it returns an error, the writes of its earlier transactions stand.
func Scan(prefix, from string, visit func(tx *Tx, key string) bool) error {
	for {
		goesOn, began := false, time.Now()
		err := Transact(func(tx *Tx) error {
			tx.Keys(prefix, from, func(key string) bool {
				if !visit(tx, key) {
					return false
				}
				if goesOn = time.Since(began) >= 500*time.Microsecond; goesOn {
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
