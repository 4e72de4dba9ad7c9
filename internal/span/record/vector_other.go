//go:build !amd64 || purego

package record

func hashShort(buf []byte, texts []text) { hashShortGo(buf, texts) }

func (s *attrTable) takeShort(buf []byte, pos int, tag byte, span uint32) int {
	return s.takeShortGo(buf, pos, tag, span)
}

func describe(buf []byte, texts []text, infos []attrInfo) { describeGo(buf, texts, infos) }
