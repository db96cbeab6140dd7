package aes

// AppendKey appends the key, which is the start of its own schedule.
func AppendKey(out []byte, block *Block) []byte {
	for _, word := range block.enc[:block.rounds-6] {
		out = append(out, byte(word>>24), byte(word>>16), byte(word>>8), byte(word))
	}
	return out
}
