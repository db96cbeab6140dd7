// Package early does not import tercet, and so starts before it.
package early

import (
	"fmt"
	"os"
	"time"
)

// NewYear is what it made of the zones as it started, if EARLY is set.
var NewYear string

func init() {
	if os.Getenv("EARLY") != "" {
		zone, err := time.LoadLocation("Europe/Berlin")
		NewYear = fmt.Sprint(time.Date(2027, 1, 1, 0, 0, 0, 0, time.Local).Format(time.RFC3339), " ", zone, " ", err)
	}
}
