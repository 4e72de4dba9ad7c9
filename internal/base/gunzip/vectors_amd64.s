//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define BYTES(value, z) \
	MOVL         $value, AX \
	VPBROADCASTB AX, z

#define WORDS(value, z) \
	MOVL         $value, AX \
	VPBROADCASTW AX, z

// MIRROR loads the matrix with which VGF2P8AFFINEQB reverses the bits of each byte.
#define MIRROR(z) \
	MOVQ         $0x8040201008040201, AX \
	VPBROADCASTQ AX, z

// WINDOWS sets, for each of the 64 bits at SI, Z0 to the seven bits from it on and Z1 to those from four bits later. It sets to to the size of a distance there.
#define WINDOWS(to) \
	VBROADCASTI32X4 (SI), Z0         \
	VGF2P8AFFINEQB  $0, Z16, Z0, Z0  \
	VPSHUFB         Z17, Z0, Z0      \
	VPMULTISHIFTQB  Z0, Z19, Z1      \
	VPMULTISHIFTQB  Z0, Z18, Z0      \
	VMOVDQA64       Z0, to           \
	VPERMI2B        Z21, Z20, to     \
	VMOVDQA64       Z1, Z5           \
	VPERMI2B        Z23, Z22, Z5     \
	VPTESTMB        Z11, to, K1      \
	VMOVDQU8        Z5, K1, to

TEXT ·measure(SB), NOSPLIT, $0-16
	MOVQ      v+0(FP), DI
	MOVQ      end+8(FP), CX
	LEAQ      vectors_in(DI), SI
	LEAQ      vectors_next(DI), DX
	ADDQ      DX, CX
	MIRROR(Z16)
	VMOVDQU64 ·pattern+patterns_spread(SB), Z17
	VMOVDQU64 ·pattern+patterns_seven(SB), Z18
	BYTES(4, Z19)
	VPSUBB    Z19, Z18, Z19
	VMOVDQU64 vectors_distanceSizes(DI), Z20
	VMOVDQU64 vectors_distanceSizes+64(DI), Z21
	VMOVDQU64 vectors_distanceTail(DI), Z22
	VMOVDQU64 vectors_distanceTail+64(DI), Z23
	VMOVDQU64 vectors_symbolSizes(DI), Z24
	VMOVDQU64 vectors_symbolSizes+64(DI), Z25
	VMOVDQU64 vectors_finer(DI), Z26
	VMOVDQU64 vectors_finer+64(DI), Z27
	VMOVDQU64 vectors_finer+128(DI), Z28
	VMOVDQU64 vectors_finer+192(DI), Z29
	VMOVDQU64 ·pattern+patterns_counting(SB), Z30
	BYTES(const_inTail, Z11)
	BYTES(const_isMatch, Z12)
	BYTES(1, Z13)
	BYTES(15, Z14)
	WINDOWS(Z2)

bits:
	// Z3 becomes the size of a literal or a length.
	VMOVDQA64  Z0, Z3
	VPERMI2B   Z25, Z24, Z3
	VPMOVB2M   Z3, K2
	VPTESTMB   Z13, Z3, K2, K3
	VPTERNLOGQ $0xe4, Z14, Z3, Z1 // the low half of each byte from Z1, and the rest from Z3
	VMOVDQA64  Z1, Z6
	VPERMI2B   Z27, Z26, Z1
	VPERMI2B   Z29, Z28, Z6
	VMOVDQU8   Z1, K2, Z3
	VMOVDQU8   Z6, K3, Z3

	// The distance may be in the next 64 bits. isMatch swaps the two halves of that table.
	ADDQ      $8, SI
	WINDOWS(Z4)
	VPTESTMB  Z12, Z3, K2
	VPADDB    Z30, Z3, Z3
	VMOVDQA64 Z3, Z5
	VPERMI2B  Z2, Z4, Z5
	VPTESTNMB Z5, Z5, K2, K3
	VPADDB    Z5, Z3, K2, Z3
	VMOVDQU8  Z30, K3, Z3
	VMOVDQU64 Z3, (DX)
	VMOVDQA64 Z4, Z2
	ADDQ      $64, DX
	CMPQ      DX, CX
	JB        bits
	VZEROUPPER
	RET

// SQUARE moves the places in Z2 that a mask picks along the map in from, and sets to to that map applied twice. A place past the 64 bits stays.
#define SQUARE(mask, from, to) \
	VMOVDQA64 from, to       \
	VPERMI2B  Z16, from, to  \
	VPERMI2B  Z16, from, mask, Z2

#define MASK(value, k) \
	MOVL  $value, AX \
	KMOVD AX, k

TEXT ·follow(SB), NOSPLIT, $0-48
	MOVQ         v+0(FP), DI
	MOVQ         bit+8(FP), SI
	MOVQ         n+16(FP), BX
	MOVQ         end+24(FP), CX
	VMOVDQU64    ·pattern+patterns_counting+64(SB), Z16
	BYTES(63, Z17)
	WORDS(64, Y18)
	MASK(0xcccccccc, K1)
	MASK(0xf0f0f0f0, K2)
	MASK(0xff00ff00, K3)
	MASK(0xffff0000, K4)
	VPBROADCASTB SI, Z3
	ANDQ         $-64, SI
	VPBROADCASTW SI, Y4

bits:
	// Every byte of Z3 has where the last 64 bits were left. Both bytes of word i of Z2 become the start of token i.
	VMOVDQU64 vectors_next(DI)(SI*1), Z0
	VPANDQ    Z17, Z3, Z2
	SQUARE(K1, Z0, Z1)
	SQUARE(K2, Z1, Z0)
	SQUARE(K3, Z0, Z1)
	SQUARE(K4, Z1, Z0)
	VPERMB    Z0, Z3, Z3
	VPCMPUW   $4, Y3, Y2, K5
	KMOVD     K5, AX
	VPSRLW    $8, Y2, Y2
	VPADDW    Y4, Y2, Y2
	VMOVDQU   Y2, vectors_starts(DI)(BX*2)
	POPCNTL   AX, AX
	ADDQ      AX, BX
	VPADDW    Y18, Y4, Y4
	VMOVD     X3, DX
	ADDQ      $64, SI
	TESTB     $64, DX
	JZ        done
	CMPQ      SI, CX
	JB        bits

done:
	MOVBLZX DX, DX
	LEAQ    -64(SI)(DX*1), AX
	MOVQ    AX, stop+32(FP)
	MOVQ    BX, all+40(FP)
	VZEROUPPER
	RET

// CODE sets to to the first 15 bits of each word of from, with the first at the top.
#define CODE(from, to) \
	VGF2P8AFFINEQB $0, Z16, from, to \
	VPSHLDW        $8, to, to, to    \
	VPSRLW         $1, to, to

// INPUT sets to to the words of the input at R8 that lie so many bytes after those in Z1.
#define INPUT(after, to) \
	VMOVDQU64 (vectors_in+after)(DI)(R8*2), to \
	VPERMT2W  (vectors_in+after+64)(DI)(R8*2), Z1, to

#define ASIDE(z, field) \
	VPCOMPRESSW.Z z, K1, Z8 \
	VMOVDQU64     Z8, field(DI)(BX*2)

TEXT ·split(SB), NOSPLIT, $0-24
	MOVQ      v+0(FP), DI
	MOVQ      n+8(FP), CX
	XORL      SI, SI
	XORL      BX, BX
	MOVL      $-1, R10
	MIRROR(Z16)
	WORDS(15, Z17)
	WORDS(16, Z18)
	WORDS(128, Z19)
	VMOVDQU64 vectors_firstCode(DI), Z20
	VMOVDQU64 vectors_literalCount(DI), Z21
	VMOVDQU64 vectors_literalStart(DI), Z22
	VMOVDQU64 vectors_literals(DI), Z23
	VMOVDQU64 vectors_literals+64(DI), Z24
	VMOVDQU64 vectors_literals+128(DI), Z25
	VMOVDQU64 vectors_literals+192(DI), Z26
	VMOVDQU64 ·pattern+patterns_words(SB), Z27

tokens:
	// It takes DX tokens: 32 if they start within 63 words of the input, as 16 always do.
	MOVL    $32, DX
	MOVQ    CX, AX
	SUBQ    SI, AX
	CMPQ    AX, DX
	CMOVQLT AX, DX
	MOVWLZX vectors_starts(DI)(SI*2), R8
	LEAQ    (SI)(DX*1), AX
	MOVWLZX (vectors_starts-2)(DI)(AX*2), AX
	SUBL    R8, AX
	CMPL    AX, $(63*16)
	JB      take
	MOVL    $16, DX

take:
	SHRL         $4, R8
	VMOVDQU64    vectors_starts(DI)(SI*2), Z0
	VMOVDQU64    (vectors_starts+2)(DI)(SI*2), Z6
	VPSRLW       $4, Z0, Z1
	VPBROADCASTW R8, Z2
	VPSUBW       Z2, Z1, Z1
	INPUT(0, Z2)
	INPUT(2, Z3)
	INPUT(4, Z4)
	INPUT(6, Z5)
	VPSHRDVW     Z0, Z3, Z2
	VPSHRDVW     Z0, Z4, Z3
	VPSHRDVW     Z0, Z5, Z4

	// A token is a literal if it is all of one code, and that is among the first of its length.
	VPSUBW    Z0, Z6, Z6
	VPMINUW   Z18, Z6, Z6
	CODE(Z2, Z7)
	VPSUBW    Z6, Z17, Z8
	VPSRLVW   Z8, Z7, Z7
	VPERMW    Z20, Z6, Z8
	VPSUBW    Z8, Z7, Z7
	VPERMW    Z21, Z6, Z8
	BZHIL     DX, R10, AX
	KMOVD     AX, K2
	VPCMPUW   $5, Z8, Z7, K2, K1
	VPERMW    Z22, Z6, Z8
	VPADDW    Z8, Z7, Z7
	VPTESTMW  Z19, Z7, K2
	VMOVDQA64 Z7, Z8
	VPERMI2B  Z24, Z23, Z7
	VPERMI2B  Z26, Z25, Z8
	VMOVDQU16 Z8, K2, Z7
	VPMOVWB   Z7, Y7
	VMOVDQU   Y7, vectors_tokens(DI)(SI*1)

	VPBROADCASTW SI, Z5
	VPADDW       Z27, Z5, Z5
	ASIDE(Z5, vectors_places)
	ASIDE(Z2, vectors_low)
	ASIDE(Z3, vectors_middle)
	ASIDE(Z4, vectors_high)
	KMOVD        K1, AX
	POPCNTL      AX, AX
	ADDQ         AX, BX
	ADDQ         DX, SI
	CMPQ         SI, CX
	JB           tokens
	MOVQ         BX, matches+16(FP)
	VZEROUPPER
	RET

// LONGER adds a step to the lengths in Z4 for the codes in Z3 that are longer still.
#define LONGER(code, step, z) \
	VPERMW  (code+numberCode_limit+2*step)(DI), Z4, Z5 \
	VPCMPUW $5, Z5, Z3, K1                             \
	VPADDW  z, Z4, K1, Z4

#define CONSUME(count) \
	VPSHRDVW count, Z1, Z0 \
	VPSHRDVW count, Z2, Z1 \
	VPSRLVW  count, Z2, Z2

// NUMBER decodes a length or a distance from the bits in Z0, Z1 and Z2, and leaves the count of its extra bits in Z5.
#define NUMBER(code, field) \
	CODE(Z0, Z3)                                    \
	VPBROADCASTW (code+numberCode_limit+16)(DI), Z5 \
	VPCMPUW      $5, Z5, Z3, K1                     \
	VMOVDQU16.Z  Z18, K1, Z4                        \
	LONGER(code, 4, Z19)                            \
	LONGER(code, 2, Z20)                            \
	LONGER(code, 1, Z21)                            \
	VPERMW       (code+numberCode_offset)(DI), Z4, Z6 \
	VPSUBW       Z4, Z17, Z5                        \
	VPSRLVW      Z5, Z3, Z3                         \
	VPADDW       Z6, Z3, Z3                         \
	VPADDW       Z21, Z4, Z4                        \
	CONSUME(Z4)                                     \
	VPERMW       (code+numberCode_extra)(DI), Z3, Z5 \
	VPERMW       (code+numberCode_least)(DI), Z3, Z6 \
	VPSLLVW      Z5, Z22, Z7                        \
	VPANDNQ      Z0, Z7, Z7                         \
	VPADDW       Z7, Z6, Z6                         \
	VMOVDQU64    Z6, field(DI)(SI*2)

TEXT ·resolveMatches(SB), NOSPLIT, $0-16
	MOVQ v+0(FP), DI
	MOVQ matches+8(FP), CX
	XORL SI, SI
	MIRROR(Z16)
	WORDS(14, Z17)
	WORDS(8, Z18)
	WORDS(4, Z19)
	WORDS(2, Z20)
	WORDS(1, Z21)
	WORDS(0xffff, Z22)

matches:
	VMOVDQU64 vectors_low(DI)(SI*2), Z0
	VMOVDQU64 vectors_middle(DI)(SI*2), Z1
	VMOVDQU64 vectors_high(DI)(SI*2), Z2
	NUMBER(vectors_lengths, vectors_low)
	CONSUME(Z5)
	NUMBER(vectors_distances, vectors_middle)
	ADDQ      $32, SI
	CMPQ      SI, CX
	JB        matches
	VZEROUPPER
	RET

TEXT ·copyMatches(SB), NOSPLIT, $0-56
	MOVQ v+0(FP), DI
	MOVQ dst_base+8(FP), R14
	MOVQ dst_len+16(FP), R15
	LEAQ -const_Slack(R14)(R15*1), R15
	MOVQ out+32(FP), R8
	ADDQ R14, R8
	MOVQ matches+40(FP), R12
	XORL SI, SI
	XORL R11, R11

match:
	MOVWLZX vectors_places(DI)(R11*2), R10
	MOVWLZX vectors_low(DI)(R11*2), R13
	MOVWLZX vectors_middle(DI)(R11*2), R9
	MOVQ    R10, DX
	SUBQ    SI, DX
	ADDQ    R8, DX
	CMPQ    DX, R15
	JGT     bad
	PREFETCHT0 1024(R8)
	PREFETCHT0 1088(R8)

literals:
	VMOVDQU64 vectors_tokens(DI)(SI*1), Z0
	VMOVDQU64 Z0, (R8)
	ADDQ      $64, SI
	ADDQ      $64, R8
	CMPQ      R8, DX
	JB        literals
	LEAQ      1(R10), SI
	LEAQ      (DX)(R13*1), R8
	MOVQ      DX, AX
	SUBQ      R9, AX
	CMPQ      AX, R14
	JLT       bad
	CMPQ      R9, R13
	JB        overlaps

copy:
	VMOVDQU64 (AX), Z0
	VMOVDQU64 Z0, (DX)
	ADDQ      $64, AX
	ADDQ      $64, DX
	CMPQ      DX, R8
	JB        copy

next:
	INCQ R11
	CMPQ R11, R12
	JB   match
	SUBQ R14, R8

exit:
	MOVQ R8, ret+48(FP)
	VZEROUPPER
	RET

overlaps:
	MOVB (AX), CX
	MOVB CX, (DX)
	INCQ AX
	INCQ DX
	CMPQ DX, R8
	JB   overlaps
	JMP  next

bad:
	MOVQ $-1, R8
	JMP  exit
