//go:build !purego

#include "textflag.h"

TEXT ·line(SB), NOSPLIT|NOFRAME, $0-8
	MOVQ       address+0(FP), AX
	PREFETCHT0 (AX)
	RET
