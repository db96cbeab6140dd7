package rand

func (runtimeSource) Uint64() uint64 { return drawFromHost() }
