//go:build !stock

package main

import "tercet"

var serve = tercet.Serve
