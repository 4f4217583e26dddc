#include "textflag.h"

#define SYS_read	0
#define SYS_dup2	33
#define SYS_clone	56
#define SYS_exit	60
#define SYS_setsid	112
#define SYS_close_range	436
#define CLONE_VM	0x100

// func cloneHeir(pipe int) int
TEXT ·cloneHeir(SB), NOSPLIT|NOFRAME, $0-16
	MOVQ	pipe+0(FP), R12
	MOVQ	$CLONE_VM, DI
	XORL	SI, SI
	MOVQ	$SYS_clone, AX
	SYSCALL
	TESTQ	AX, AX
	JZ	heir
	MOVQ	AX, ret+8(FP)
	RET

heir:	// From here on only registers may be used.
	MOVQ	R12, DI
	XORL	SI, SI
	MOVQ	$SYS_dup2, AX
	SYSCALL
	MOVQ	$1, DI
	MOVL	$0xffffffff, SI
	XORL	DX, DX
	MOVQ	$SYS_close_range, AX
	SYSCALL
	TESTQ	AX, AX
	JNZ	exit	// it must not keep the node's files open
	MOVQ	$SYS_setsid, AX
	SYSCALL
	XORL	DI, DI
	XORL	SI, SI	// nothing is ever written, so there is no buffer
	MOVQ	$1, DX
	MOVQ	$SYS_read, AX
	SYSCALL

exit:
	XORL	DI, DI
	MOVQ	$SYS_exit, AX
	SYSCALL
	JMP	exit
