//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// PLACE sets a register to the classes that allow each byte in place n of a gram.
#define PLACE(n, low, high, to) \
	VMOVDQU n(SI)(DX*1), to \
	VPSRLW  $4, to, Y2      \
	VPAND   Y13, to, to     \
	VPAND   Y13, Y2, Y2     \
	VPSHUFB to, low, to     \
	VPSHUFB Y2, high, Y2    \
	VPAND   Y2, to, to

TEXT ·scanWhole(SB), NOSPLIT, $0-45
	MOVQ           s_base+0(FP), SI
	MOVQ           s_len+8(FP), CX
	SUBQ           $(const_scanBytes+3), CX
	MOVQ           halves+16(FP), DI
	MOVBLZX        first+24(FP), R10
	NEGL           R10
	VBROADCASTI128 0(DI), Y4
	VBROADCASTI128 16(DI), Y5
	VBROADCASTI128 32(DI), Y6
	VBROADCASTI128 48(DI), Y7
	VBROADCASTI128 64(DI), Y8
	VBROADCASTI128 80(DI), Y9
	VBROADCASTI128 96(DI), Y10
	VBROADCASTI128 112(DI), Y11
	VPXOR          Y12, Y12, Y12
	VPXOR          Y14, Y14, Y14
	MOVL           $15, AX
	VMOVD          AX, X13
	VPBROADCASTB   X13, Y13
	XORL           AX, AX
	XORL           DX, DX

block:
	CMPQ      DX, CX
	JGT       done
	PLACE(0, Y4, Y5, Y0)
	PLACE(1, Y6, Y7, Y1)
	VPAND     Y1, Y0, Y0
	PLACE(2, Y8, Y9, Y1)
	VPAND     Y1, Y0, Y0
	PLACE(3, Y10, Y11, Y1)
	VPAND     Y1, Y0, Y0
	VPOR      Y0, Y12, Y12
	VPCMPEQB  Y14, Y0, Y0
	VPMOVMSKB Y0, AX
	NOTL      AX
	ANDL      R10, AX
	JNZ       done
	ADDQ      $const_scanBytes, DX
	JMP       block

done:
	MOVQ         DX, block+32(FP)
	MOVL         AX, starts+40(FP)
	VEXTRACTI128 $1, Y12, X1
	VPOR         X1, X12, X0
	VPSRLDQ      $8, X0, X1
	VPOR         X1, X0, X0
	VPSRLDQ      $4, X0, X1
	VPOR         X1, X0, X0
	VPSRLDQ      $2, X0, X1
	VPOR         X1, X0, X0
	VMOVD        X0, AX
	ORB          AH, AL
	MOVB         AL, classes+44(FP)
	VZEROUPPER
	RET
