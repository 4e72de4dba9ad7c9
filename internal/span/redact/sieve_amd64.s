//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// CLASSES turns the bytes in a register into their classes.
#define CLASSES(z) \
	VPMOVB2M   z, K2 \
	KNOTQ      K2, K2 \
	VPERMI2B.Z sieve_classes+64(DI), Z7, K2, z

// FIT keeps, in Z0 to Z3, the groups that fit the character so far back. Z5 has the classes of the last block, and Z6 of this one.
#define FIT(back, a, b, c, d) \
	VMOVDQU64 (sieve_shifts+64*back)(DI), Z4 \
	VPERMI2B  Z6, Z5, Z4 \
	VPERMB    a, Z4, Z8  \
	VPERMB    b, Z4, Z9  \
	VPERMB    c, Z4, Z10 \
	VPERMB    d, Z4, Z11 \
	VPANDQ    Z8, Z0, Z0 \
	VPANDQ    Z9, Z1, Z1 \
	VPANDQ    Z10, Z2, Z2 \
	VPANDQ    Z11, Z3, Z3

#define TABLES(back, a, b, c, d) \
	VMOVDQU64 (sieve_fits+256*back)(DI), a     \
	VMOVDQU64 (sieve_fits+256*back+64)(DI), b  \
	VMOVDQU64 (sieve_fits+256*back+128)(DI), c \
	VMOVDQU64 (sieve_fits+256*back+192)(DI), d

TEXT ·sift(SB), NOSPLIT, $0-56
	MOVQ      s+0(FP), DI
	MOVQ      text_base+8(FP), SI
	MOVQ      text_len+16(FP), CX
	MOVQ      from+24(FP), AX
	MOVQ      passed_base+32(FP), BX
	MOVQ      passed_len+40(FP), DX
	ADDQ      AX, SI
	SUBQ      AX, CX
	VMOVDQU64 sieve_classes(DI), Z7
	TABLES(1, Z12, Z13, Z14, Z15)
	TABLES(2, Z16, Z17, Z18, Z19)
	TABLES(3, Z20, Z21, Z22, Z23)
	TABLES(4, Z24, Z25, Z26, Z27)
	TABLES(5, Z28, Z29, Z30, Z31)
	MOVQ      $-1, R8
	MOVL      $64, R9
	VPXORQ    Z5, Z5, Z5
	TESTQ     AX, AX
	JZ        block
	VMOVDQU64 -64(SI), Z5
	CLASSES(Z5)

block:
	MOVQ       CX, AX
	CMPQ       AX, R9
	CMOVQHI    R9, AX
	BZHIQ      AX, R8, AX
	KMOVQ      AX, K1
	PREFETCHT0 2048(SI)
	VMOVDQU8.Z (SI), K1, Z6
	CLASSES(Z6)
	VPERMB     sieve_fits(DI), Z6, Z0
	VPERMB     sieve_fits+64(DI), Z6, Z1
	VPERMB     sieve_fits+128(DI), Z6, Z2
	VPERMB     sieve_fits+192(DI), Z6, Z3
	FIT(1, Z12, Z13, Z14, Z15)
	FIT(2, Z16, Z17, Z18, Z19)
	FIT(3, Z20, Z21, Z22, Z23)
	FIT(4, Z24, Z25, Z26, Z27)
	FIT(5, Z28, Z29, Z30, Z31)
	VPTERNLOGQ $0xfe, Z2, Z1, Z0
	VPORQ      Z3, Z0, Z0
	VPTESTMB   Z0, Z0, K1
	KMOVQ      K1, (BX)
	VMOVDQA64  Z6, Z5
	ADDQ       R9, SI
	SUBQ       R9, CX
	ADDQ       $8, BX
	DECQ       DX
	JNZ        block
	VZEROUPPER
	RET
