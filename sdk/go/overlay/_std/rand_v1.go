package rand

func (*runtimeSource) Int63() int64 { return int64(drawFromHost() & rngMask) }

func (*runtimeSource) Uint64() uint64 { return drawFromHost() }

// No bytes are kept for the next read.
func (source *runtimeSource) read(bytes []byte, _ *int64, _ *int8) (int, error) {
	return read(bytes, source, new(int64), new(int8))
}
