//go:build !wasip1

package tercet

import (
	"encoding/binary"
	"maps"
)

// Stands in for the host's store in go run and go test. It is never full, and is not fast.
var stored = map[string]string{}

// A deleted key has nil.
func parseWrites(writes []byte, wanted uint32) map[string][]byte {
	parsed := map[string][]byte{}
	forEachWrite(writes, func(kind uint32, key string, value []byte) {
		if kind == wanted {
			parsed[key] = value
		}
	})
	return parsed
}

func apply(writes []byte, kind uint32, values map[string]string) map[string]string {
	for key, value := range parseWrites(writes, kind) {
		values[key] = string(value)
		if value == nil {
			delete(values, key)
		}
	}
	return values
}

func give(text string, isFound bool, buffer []byte) int32 {
	if !isFound {
		return noKey
	}
	copy(buffer, text)
	return int32(len(text))
}

func storeGet(writes []byte, key string, buffer []byte) int32 {
	if isTooLarge(writes) {
		return tooLarge
	}
	if value, isWritten := parseWrites(writes, 0)[key]; isWritten {
		return give(string(value), value != nil, buffer)
	}
	value, isFound := stored[key]
	return give(value, isFound, buffer)
}

func storeScan(writes []byte, from string, buffer []byte) int32 {
	if isTooLarge(writes) {
		return tooLarge
	}
	first, isFound := "", false
	for key := range apply(writes, 0, maps.Clone(stored)) {
		if key >= from && (!isFound || key < first) {
			first, isFound = key, true
		}
	}
	sizes := binary.LittleEndian.AppendUint64(nil, deletion<<32|uint64(len(first)))
	return give(string(sizes)+first, isFound, buffer)
}

func markTransaction(uint32) int32 { return 0 }

func storeCommit(writes []byte) int32 {
	if refusal := refusalOfCommit(writes); refusal != 0 {
		return refusal
	}
	forEachWrite(writes, func(kind uint32, _ string, value []byte) {
		if kind == callWrite {
			go parseCall(value)()
		}
	})
	apply(writes, 0, stored)
	apply(writes, timerWrite, timers)
	return 0
}
