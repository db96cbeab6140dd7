package tercet

import (
	"os"
	"reflect"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // A guest has no files of time zones for time.LoadLocation to read.
)

// Go's port to WASI does not read TZ, as its others do. This is for a build without the overlay,
// whose zone.go does that in time for every package.
func init() {
	name := strings.TrimPrefix(strings.TrimPrefix(os.Getenv("TZ"), ":"), "/usr/share/zoneinfo/")
	wasUsed := time.Local != nil && !reflect.ValueOf(time.Local).Elem().IsZero()
	// To ask for its name is its first use, which would otherwise overwrite it.
	if name == "" || time.Local.String() != "Local" {
		return
	}
	zone, err := time.LoadLocation(name)
	if err != nil {
		// By its first words, Tercet knows a module that follows TZ.
		println("tercet: local time is UTC, since TZ names no zone such as Europe/Paris:", name)
		return
	}
	if wasUsed && !slices.Contains([]string{"UTC", "Etc/UTC", "GMT"}, name) {
		panic("tercet: a package used the local time before TZ was read, and got UTC: build with tercet/overlay")
	}
	// Packages that began earlier may hold the pointer.
	*time.Local = *zone
}
