module tercet

go 1.21
