#include "textflag.h"

// func Prefetch(a Addr, n int)
TEXT ·Prefetch(SB), NOSPLIT, $0-16
	MOVQ a+0(FP), AX
	MOVQ n+8(FP), BX
	ADDQ AX, BX
	ANDQ $~63, AX

line:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         line
	RET
