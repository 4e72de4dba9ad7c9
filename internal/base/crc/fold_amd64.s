//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define FOLD(at, sum) \
	VPCLMULQDQ $0x11, Z20, sum, Z21 \
	VPCLMULQDQ $0, Z20, sum, sum    \
	VPTERNLOGD $0x96, at(SI), Z21, sum

TEXT ·fold(SB), NOSPLIT, $0-44
	MOVQ            folded+0(FP), DI
	MOVQ            data_base+8(FP), SI
	MOVQ            data_len+16(FP), CX
	MOVQ            factors+32(FP), AX
	LEAQ            -const_foldBytes(SI)(CX*1), CX
	VBROADCASTI32X4 (AX), Z20
	MOVL            start+40(FP), AX
	VMOVD           AX, X16
	VPXORQ          (SI), Z16, Z16
	VMOVDQU64       64(SI), Z17
	VMOVDQU64       128(SI), Z18
	VMOVDQU64       192(SI), Z19

next:
	ADDQ $const_foldBytes, SI
	FOLD(0, Z16)
	FOLD(64, Z17)
	FOLD(128, Z18)
	FOLD(192, Z19)
	CMPQ SI, CX
	JB   next

	VMOVDQU64 Z16, (DI)
	VMOVDQU64 Z17, 64(DI)
	VMOVDQU64 Z18, 128(DI)
	VMOVDQU64 Z19, 192(DI)
	RET
