//go:build !wasip1

package tercet

import (
	"encoding/binary"
	"math"
	"strings"
	"time"
)

// Stands in for the host's timers in go run and go test. The values are those of their writes.
var timers = map[string]string{}

func onTimer(handle func(*Tx, Timer) error) {
	go func() {
		for range time.Tick(time.Millisecond) {
			runDueTimer(handle)
		}
	}()
}

func takeTimer(_ []byte, _ string, buffer []byte) int32 {
	first, firstDue := "", int64(math.MaxInt64)
	for name, value := range timers {
		if due := int64(binary.LittleEndian.Uint64([]byte(value[:8]))); due < firstDue || due == firstDue && name < first {
			first, firstDue = name, due
		}
	}
	if firstDue > time.Now().UnixNano() {
		return noKey
	}
	payload := timers[first][8:]
	nameSize := uint32(len(first))
	if strings.HasPrefix(first, resultPrefix) {
		nameSize += hasResult
	}
	taken := string(binary.LittleEndian.AppendUint32(nil, nameSize)) + first + payload
	if len(taken) <= len(buffer) {
		retry := uint64(time.Now().Add(time.Second).UnixNano())
		timers[first] = string(binary.LittleEndian.AppendUint64(nil, retry)) + payload
	}
	return give(taken, true, buffer)
}

func failedWebhook([]byte, string, []byte) int32 { return noKey }

func waitingWebhook([]byte, string, []byte) int32 { return noKey }
