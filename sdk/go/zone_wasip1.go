package tercet

import (
	"os"
	"strings"
	"time"
	_ "time/tzdata" // A guest has no files of time zones for time.LoadLocation to read.
)

// Go's port to WASI does not read TZ, as its others do.
func init() {
	name := strings.TrimPrefix(strings.TrimPrefix(os.Getenv("TZ"), ":"), "/usr/share/zoneinfo/")
	if name == "" {
		return
	}
	zone, err := time.LoadLocation(name)
	if err != nil {
		println("tercet: local time is UTC, since TZ names no zone such as Europe/Paris:", name)
		return
	}
	// Packages that began earlier may hold the pointer. Its first use would overwrite it.
	_ = time.Local.String()
	*time.Local = *zone
}
