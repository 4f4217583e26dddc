#include "textflag.h"

// The four rotations add up to nothing, and mark the exchange as a request to valgrind: see its valgrind.h.
TEXT ·clientRequest(SB), NOSPLIT, $0-8
	MOVQ request+0(FP), AX
	XORL DX, DX
	ROLQ $3, DI
	ROLQ $13, DI
	ROLQ $61, DI
	ROLQ $51, DI
	BYTE $0x48; BYTE $0x87; BYTE $0xdb // XCHGQ BX, BX
	RET
