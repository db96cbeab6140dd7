package io

// Go's own grows one buffer by quarters. None of the earlier ones can hold the next, so a body of
// 16 MiB would take more memory than a guest has by default. This takes twice the body's size.
func ReadAll(source Reader) ([]byte, error) {
	const largestPiece = 1 << 20
	var full [][]byte
	last, size := make([]byte, 0, 512), 0
	for {
		got, err := source.Read(last[len(last):cap(last)])
		last, size = last[:len(last)+got], size+got
		if err == EOF {
			return joinPieces(full, last, size), nil
		} else if err != nil {
			return joinPieces(full, last, size), err
		}
		if len(last) == cap(last) {
			full, last = append(full, last), make([]byte, 0, min(size, largestPiece))
		}
	}
}

func joinPieces(full [][]byte, last []byte, size int) []byte {
	if full == nil {
		return last
	}
	all := make([]byte, 0, size)
	for _, piece := range full {
		all = append(all, piece...)
	}
	return append(all, last...)
}
