package tercet

import (
	"slices"
	"strings"
)

// The store as it was when a scan began. One program runs at a time, so every write passes through
// this package, and first leaves here what its key had. The store's lock guards all of it.
type snapshot struct {
	values   map[string][]byte // Nil if there was no such key.
	deleted  []string          // Sorted. Those that had a value, and that the store may no longer list.
	size     int
	isLost   bool // It has outgrown snapshotRoom, and shows the present.
	wasShown bool
}

const (
	snapshotRoom     = 8 << 20
	snapshotOverhead = 64 // For each key.
)

var snapshots []*snapshot

func (past *snapshot) showTo(tx *Tx) {
	if past.values == nil && !past.isLost {
		past.values = map[string][]byte{}
		snapshots = append(snapshots, past)
	}
	tx.past, past.wasShown = past, true
}

func (past *snapshot) forget() {
	past.values, past.deleted = nil, nil
	snapshots = slices.DeleteFunc(slices.Clone(snapshots), func(other *snapshot) bool { return other == past })
}

// Outside any transaction.
func (past *snapshot) close() {
	if past.wasShown {
		store.Lock()
		defer store.Unlock()
		past.forget()
	}
}

func committedGet(_ []byte, key string, buffer []byte) int32 { return storeGet(nil, key, buffer) }

func (tx *Tx) keepForSnapshots(key string, deletes bool) {
	for _, past := range snapshots {
		if past == tx.past {
			continue
		}
		value, isKept := past.values[key]
		if !isKept {
			if found, isFound := tx.read(committedGet, key); isFound {
				value = copyOf(found)
			}
			past.values[strings.Clone(key)] = value
			past.size += len(key) + len(value) + snapshotOverhead
		}
		if at, isListed := slices.BinarySearch(past.deleted, key); deletes && value != nil && !isListed {
			past.deleted = slices.Insert(past.deleted, at, strings.Clone(key))
		}
		if past.isLost = past.size > snapshotRoom; past.isLost {
			past.forget()
		}
	}
}

func (tx *Tx) readsPast() bool {
	return tx.past != nil && tx.writes == 0 && !tx.hasEnded && len(tx.past.values) > 0
}

// What a scan is to see of a key that has been written since it began.
func (tx *Tx) pastValue(key string) (value []byte, hasChanged bool) {
	if tx.readsPast() {
		value, hasChanged = tx.past.values[key]
		tx.sawPast = tx.sawPast || hasChanged
	}
	return value, hasChanged
}

// Keys, without those that have been added since the scan began, and with those that were deleted.
func (tx *Tx) pastKeys(prefix, from string, visit func(key string) bool) {
	first, _ := slices.BinarySearch(tx.past.deleted, max(prefix, from))
	deleted, goesOn := tx.past.deleted[first:], true
	visitDeletedBefore := func(end string, isEndless bool) {
		for goesOn && tx.readsPast() && len(deleted) > 0 && strings.HasPrefix(deleted[0], prefix) &&
			(isEndless || deleted[0] <= end) {
			key := deleted[0]
			deleted, tx.sawPast = deleted[1:], true
			goesOn = (!isEndless && key == end) || visit(key)
		}
	}
	tx.presentKeys(prefix, from, func(key string) bool {
		visitDeletedBefore(key, false)
		if value, hasChanged := tx.pastValue(key); goesOn && (value != nil || !hasChanged) {
			goesOn = visit(key)
		}
		return goesOn
	})
	visitDeletedBefore("", true)
}
