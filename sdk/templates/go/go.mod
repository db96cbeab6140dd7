module guest

go 1.21

require tercet v0.0.0

replace tercet => ./sdk/go
