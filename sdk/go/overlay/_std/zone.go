package time

import (
	"syscall"
	_ "time/tzdata" // A guest has no files of time zones for LoadLocation to read.
)

// Go's port to WASI does not read TZ, as its others do. The package tercet would read it too late
// for the packages that start before it.
func initLocal() {
	stdinitLocal()
	name, _ := syscall.Getenv("TZ")
	for _, prefix := range []string{":", "/usr/share/zoneinfo/"} {
		if len(name) >= len(prefix) && name[:len(prefix)] == prefix {
			name = name[len(prefix):]
		}
	}
	if name == "" {
		return
	}
	if zone, err := loadLocation(name, nil); err == nil {
		localLoc = *zone
		return
	}
	localLoc.name = "UTC"
	// By its first words, Tercet knows a module that follows TZ.
	println("tercet: local time is UTC, since TZ names no zone such as Europe/Paris:", name)
}
