//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// A group has at most choicesAtOnce variables of at most 8 bytes, so whatever the bytes say, no load passes the variablesRoom.
TEXT ·readVariables(SB), NOSPLIT|NOFRAME, $0-48
	MOVQ v+0(FP), AX
	MOVQ in+8(FP), SI
	MOVQ place+16(FP), BX
	MOVQ out+24(FP), DI
	MOVQ known+32(FP), R11
	MOVQ variableReader_choices(AX), DX
	MOVQ variableReader_next(AX), R8
	MOVQ variableReader_readings(AX), R10
	SHLQ $32, BX
	ORQ  variableReader_mark(AX), BX
	JMP  test

next:
	// R12 is the choice's reading, and R13 the code.
	MOVL DX, R12
	ANDL $3, R12
	SHLL $6, R12
	MOVQ (SI), R13
	ANDQ reading_code(R10)(R12*1), R13
	CMPL R13, $const_inlineCode
	JEQ  done

	// CX is the variable, unless its code is among the usual. R9 is its key's tag.
	MOVBLZX variableReader_tags(AX)(R8*1), R9
	MOVQ    variableReader_last(AX)(R9*8), CX
	ANDQ    reading_same(R10)(R12*1), CX
	MOVQ    reading_kept(R10)(R12*1), R14
	ANDQ    BX, R14
	ORQ     reading_always(R10)(R12*1), R14
	ORQ     R14, CX
	MOVQ    R13, R14
	SHLQ    $const_pendingCodeShift, R14
	ORQ     R14, CX

	MOVQ reading_size(R10)(R12*1), R14
	ADDQ R14, SI
	SHLQ $32, R14
	ADDQ R14, BX

	// No entry has the tag of a literal, so a literal may look at any.
	MOVL    R13, R14
	ANDL    $(const_usualCodes-1), R14
	CMPL    R13, $const_literalCode
	CMOVLCC R12, R14
	MOVQ    (R11)(R14*8), R14
	SHRL    $const_usualBits, R13
	INCL    R13
	MOVL    R14, R12
	SHRL    $16, R12
	CMPL    R12, R13
	CMOVQEQ R14, CX

	MOVQ CX, (DI)(R8*8)
	MOVQ CX, variableReader_last(AX)(R9*8)
	SHRQ $2, DX
	INCQ R8

test:
	CMPQ R8, variableReader_end(AX)
	JLT  next

done:
	MOVQ DX, variableReader_choices(AX)
	MOVQ R8, variableReader_next(AX)
	SUBQ in+8(FP), SI
	MOVQ SI, used+40(FP)
	RET
