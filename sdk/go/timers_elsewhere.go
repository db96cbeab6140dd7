//go:build !wasip1

package tercet

import (
	"encoding/binary"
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
	for name, value := range timers {
		if int64(binary.LittleEndian.Uint64([]byte(value[:8]))) > time.Now().UnixNano() {
			continue
		}
		taken := string(binary.LittleEndian.AppendUint32(nil, uint32(len(name)))) + name + value[8:]
		if len(taken) <= len(buffer) {
			retry := uint64(time.Now().Add(time.Second).UnixNano())
			timers[name] = string(binary.LittleEndian.AppendUint64(nil, retry)) + value[8:]
		}
		return give(taken, true, buffer)
	}
	return noKey
}

func failedWebhook([]byte, string, []byte) int32 { return noKey }
