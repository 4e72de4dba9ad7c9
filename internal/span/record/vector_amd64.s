//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// READABLE makes sure that so many bytes can be read at p, where a text of CX bytes is. If buf ends sooner,
// it copies the text to the frame at 64(SP), and moves p there. It changes AX and DX.
#define READABLE(p, bytes, end) \
	LEAQ    bytes(p), AX     \
	CMPQ    AX, end          \
	JBE     readable         \
	MOVQ    CX, AX           \
	JMP     count            \
copy:                        \
	MOVBLZX (p)(AX*1), DX    \
	MOVB    DX, 64(SP)(AX*1) \
count:                       \
	DECQ    AX               \
	JGE     copy             \
	LEAQ    64(SP), p        \
readable:

#define KEYS \
	VMOVDQU ·hashKeys+0(SB), X8   \
	VMOVDQU ·hashKeys+16(SB), X9  \
	VMOVDQU ·hashKeys+32(SB), X10 \
	VMOVDQU ·hashKeys+48(SB), X11

// MASK points AX at the mask for a size.
#define MASK(size) \
	LEAQ ·textMasks+128(SB), AX \
	SUBQ size, AX

// LANE takes 16 bytes of the text at p through two rounds of AES.
#define LANE(p, at, key, round, to) \
	VMOVDQU at(p), to      \
	VPAND   at(AX), to, to \
	VPXOR   key, to, to    \
	VAESENC round, to, to  \
	VAESENC key, to, to

// HASH sets X0 to the ident of the first 64 bytes of the text at p, whose size and note are in X4.
// Each 16 bytes take three rounds of AES under their own key, and are then added up. It changes AX.
#define HASH(p, size) \
	MASK(size)               \
	LANE(p, 0, X8, X4, X0)   \
	LANE(p, 16, X9, X8, X1)  \
	LANE(p, 32, X10, X8, X2) \
	LANE(p, 48, X11, X8, X3) \
	VAESENC X9, X0, X0       \
	VAESENC X0, X1, X0       \
	VAESENC X0, X2, X0       \
	VAESENC X0, X3, X0

#define LATER(p, at) \
	LANE(p, at, ·hashKeys+at(SB), X8, X1) \
	VAESENC X0, X1, X0

// HASHALL is HASH for all CX bytes of a short text.
#define HASHALL(p) \
	HASH(p, CX)   \
	CMPL CX, $64  \
	JBE  hashed   \
	LATER(p, 64)  \
	LATER(p, 80)  \
	LATER(p, 96)  \
	LATER(p, 112) \
hashed:

// As hashShortGo, with another hash.
TEXT ·hashShortAVX2(SB), 0, $192-48
	MOVQ buf_base+0(FP), SI
	MOVQ buf_cap+16(FP), R14
	ADDQ SI, R14
	MOVQ texts_base+24(FP), DI
	MOVQ texts_len+32(FP), BX
	KEYS

text:
	MOVL    text_sized(DI), CX
	VMOVD   CX, X4
	ANDL    $const_maxTextBytes, CX
	CMPL    CX, $const_mostShort
	JA      next
	MOVL    text_from(DI), R8
	ADDQ    SI, R8
	READABLE(R8, 128, R14)
	HASHALL(R8)
	VMOVDQU X0, text_ident(DI)

next:
	ADDQ $text__size, DI
	DECQ BX
	JNZ  text
	RET

// As takeShortGo. Each field's place waits for the size of the last, and the hashing fills that time.
TEXT ·takeShortAVX2(SB), 0, $192-56
	MOVQ    s+0(FP), R12
	MOVQ    buf_base+8(FP), SI
	MOVQ    buf_len+16(FP), R9
	MOVQ    buf_cap+24(FP), R14
	ADDQ    SI, R14
	MOVQ    pos+32(FP), R13
	MOVBLZX tag+40(FP), R10
	MOVL    span+44(FP), R11
	MOVQ    (attrTable_waiting+8)(R12), BX
	IMUL3Q  $text__size, BX, DI
	ADDQ    attrTable_waiting(R12), DI
	KEYS

field:
	LEAQ       2(R13), R8
	CMPQ       R8, R9
	JA         done
	CMPB       R10, (SI)(R13*1)
	JNE        done
	MOVBLSX    1(SI)(R13*1), CX // a size of several bytes comes out as more than any request has
	LEAQ       (R8)(CX*1), AX
	CMPQ       AX, R9
	JA         done
	CMPQ       BX, (attrTable_waiting+16)(R12)
	JAE        done
	MOVQ       AX, R13
	MOVL       R8, text_from(DI)
	MOVL       CX, text_sized(DI)
	MOVL       R11, text_firstSpan(DI)
	VMOVD      CX, X4
	ADDQ       SI, R8
	PREFETCHT0 1024(R8)
	READABLE(R8, 128, R14)
	HASHALL(R8)
	VMOVDQU    X0, text_ident(DI)
	ADDQ       $text__size, DI
	INCQ       BX
	JMP        field

done:
	MOVQ BX, (attrTable_waiting+8)(R12)
	MOVQ R13, ret+48(FP)
	RET

// MARKS sets a bit for each byte of a register that is not marked in notNumeralHalves.
#define MARKS(from, to) \
	VPSRLW    $4, from, Y2 \
	VPAND     Y14, Y2, Y2  \
	VPSHUFB   from, Y12, Y3 \
	VPSHUFB   Y2, Y13, Y2  \
	VPAND     Y3, Y2, Y2   \
	VPCMPEQB  Y7, Y2, Y2   \
	VPMOVMSKB Y2, to

// FOLD adds to R12 what hashBlock makes of 16 bytes of the block in the frame.
#define FOLD(at, a, b) \
	MOVQ  $a, DX         \
	MOVQ  $b, AX         \
	XORQ  at(SP), DX     \
	XORQ  (at+8)(SP), AX \
	MULXQ AX, AX, DX     \
	XORQ  DX, AX         \
	ADDQ  AX, R12

// As describeGo. Types and sizes come in no order, so it branches only on what is rare.
// Its frame has the start of the AnyValue, and then room for READABLE.
TEXT ·describeAVX2(SB), 0, $256-72
	MOVQ           texts_base+24(FP), SI
	MOVQ           texts_len+32(FP), R14
	MOVQ           infos_base+48(FP), DI
	VBROADCASTI128 ·notNumeralHalves(SB), Y12
	VBROADCASTI128 ·notNumeralHalves+16(SB), Y13
	MOVL           $15, AX
	VMOVD          AX, X14
	VPBROADCASTB   X14, Y14
	VPXOR          Y7, Y7, Y7
	KEYS

text:
	VMOVDQU   Y7, (DI)
	VMOVDQU   Y7, (attrInfo__size-32)(DI)
	CMPQ      R14, $8
	JBE       read
	MOVL      (8*text__size+text_from)(SI), AX
	ADDQ      buf_base+0(FP), AX
	PREFETCHT0 (AX)
	PREFETCHT0 64(AX)

read:
	// Find the key, in R8 and R9, and the AnyValue, in R10 and R11.
	MOVL    text_sized(SI), CX
	LEAL    -6(CX), AX
	CMPL    AX, $(const_mostShort-6)
	JA      next
	MOVQ    buf_base+0(FP), BX
	MOVL    text_from(SI), R12
	LEAQ    (BX)(R12*1), R8
	ADDQ    buf_cap+16(FP), BX
	READABLE(R8, 192, BX)
	SUBQ    R8, R12 // which turns an address into a place in buf
	MOVBLZX (R8), AX
	MOVBLZX 1(R8), R9
	ADDQ    $2, R8
	SUBL    $4, CX
	SUBL    R9, CX
	JB      next
	LEAQ    2(R8)(R9*1), R10
	MOVBLZX -2(R10), BX
	MOVBLZX -1(R10), R11
	CMPL    R11, CX
	JNE     next
	CMPL    AX, $const_valueTag
	JNE     ordered
	XCHGQ   AX, BX
	XCHGQ   R8, R10
	XCHGQ   R9, R11

ordered:
	CMPL AX, $const_keyTag
	JNE  next
	CMPL BX, $const_valueTag
	JNE  next
	CMPL R9, $const_infoBytes
	JA   next
	CMPL R11, $2
	JB   next
	MASK(R11)
	VMOVDQU (R10), Y0
	VMOVDQU 32(R10), Y1
	VPAND   (AX), Y0, Y0
	VPAND   32(AX), Y1, Y1
	VMOVDQU Y0, (SP)
	VMOVDQU Y1, 32(SP)

	// BX is the value's tag. CX is 0 if the rest fits that tag, and BP is 1 for a string.
	MOVBLZX  (R10), BX
	VPMOVMSKB Y0, DX
	LEAL     -1(R11), R13
	MOVQ     $0x1fe, AX   // all of a varint's bytes but the last have their top bit set
	BZHIQ    R13, AX, AX
	XORQ     AX, DX
	LEAL     5(R11), AX
	SHRL     $4, AX
	ORQ      AX, DX
	MOVL     BX, CX
	ORL      $(const_boolTag^const_intTag), CX
	XORL     $const_intTag, CX
	ORQ      DX, CX
	LEAL     -9(R11), DX
	CMPL     BX, $const_doubleTag
	CMOVQEQ  DX, CX
	MOVBLZX  1(R10), DX
	ADDL     $2, DX
	XORL     R11, DX
	XORL     BP, BP
	CMPL     BX, $const_stringTag
	CMOVQEQ  DX, CX
	SETEQ    BP
	TESTQ    CX, CX
	JNZ      next

	LEAQ    (R10)(R12*1), AX
	LEAL    1(AX)(BP*1), DX
	MOVL    DX, (attrInfo_attr+attr_value+extent_from)(DI)
	ADDL    R11, AX
	MOVL    AX, (attrInfo_attr+attr_value+extent_to)(DI)
	LEAQ    (R8)(R12*1), AX
	MOVL    AX, (attrInfo_attr+attr_key)(DI)
	MOVW    R9, (attrInfo_attr+attr_keyLen)(DI)
	MOVL    BX, AX
	SHRL    $3, AX
	LEAQ    ·scalarTypes(SB), DX
	MOVBLZX (DX)(AX*1), AX
	MOVB    AX, (attrInfo_attr+attr_typ)(DI)
	MOVB    $1, (attrInfo_attr+attr_usual)(DI)

	VPOR      Y0, Y1, Y2
	VPMOVMSKB Y2, DX
	SHRL      $6, R13 // 0 unless it has over infoBytes
	ORL       DX, R13
	IMULL     BP, R13
	TESTL     R13, R13
	SETEQ     attrInfo_simple(DI)
	MARKS(Y0, AX)
	MARKS(Y1, DX)
	SHLQ      $32, DX
	ORQ       DX, AX
	NOTQ      AX
	BZHIQ     R11, AX, AX
	SHRQ      $2, AX // the tag and the size
	IMULQ     BP, AX
	ORQ       R13, AX
	SETEQ     attrInfo_numeral(DI)

	VMOVD R9, X4
	HASH(R8, R9)
	VMOVQ X0, attrInfo_keyID(DI)

	// A string has its term unless it may be a status such as 503, and an integer if it is in its shortest form.
	MOVL    (SP), AX
	ANDL    $0xffffff, AX
	CMPL    AX, $(const_stringTag|3<<8|0x35<<16)
	SETNE   CX
	ANDL    CX, BP
	CMPB    -1(R10)(R11*1), $0
	SETNE   CX
	CMPL    R11, $2
	SETEQ   AX
	ORL     AX, CX
	CMPL    BX, $const_intTag
	SETEQ   AX
	ANDL    AX, CX
	ORL     CX, BP
	CMPL    R11, $const_blockBytes
	SETLS   AX
	ANDL    AX, BP
	CMPL    R9, $5 // as the key "error" has
	SETNE   AX
	ANDL    AX, BP
	ANDL    $1, BP
	MOVB    BP, attrInfo_hasTerm(DI)

	// As markedTerm of hashBlock.
	XORL    R12, R12
	FOLD(0, 0xa3d95c17e86b42f1, 0xe41b7ad93c58f627)
	FOLD(16, 0x8fc2361db97e0a53, 0x9b60e4a7d21f83c5)
	FOLD(32, 0xc57a18f3406dbe99, 0xf28d47b1a93c650b)
	MOVQ    $0x9e3779b97f4a7c15, AX
	IMULQ   AX, R12
	SHRQ    $32, R12
	MOVBLZX -1(R8)(R9*1), AX
	SHLL    $8, R9
	ORL     R9, AX
	IMUL3L  $-0x61c8864f, AX, AX
	SHRL    $10, AX
	XORL    R12, AX
	ANDL    $const_KeyBits, AX
	XORL    R12, AX
	IMULL   BP, AX
	MOVL    AX, attrInfo_term(DI)

next:
	ADDQ $text__size, SI
	ADDQ $attrInfo__size, DI
	DECQ R14
	JNZ  text
	VZEROUPPER
	RET
