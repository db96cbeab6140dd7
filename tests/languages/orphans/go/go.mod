module orphanscheck

go 1.22

require tercet v0.0.0

replace tercet => ../../../../sdk/go
