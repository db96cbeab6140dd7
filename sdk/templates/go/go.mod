module guest

// Before 1.22, a pattern such as "POST /charge" matches nothing.
go 1.22

require tercet v0.0.0

replace tercet => ./sdk/go
