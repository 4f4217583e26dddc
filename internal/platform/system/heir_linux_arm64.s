#include "textflag.h"

#define SYS_dup3	24
#define SYS_read	63
#define SYS_exit	93
#define SYS_setsid	157
#define SYS_clone	220
#define SYS_close_range	436
#define CLONE_VM	0x100

// func cloneHeir(pipe int) int
TEXT ·cloneHeir(SB), NOSPLIT|NOFRAME, $0-16
	MOVD	pipe+0(FP), R9
	MOVD	$CLONE_VM, R0
	MOVD	$0, R1
	MOVD	$SYS_clone, R8
	SVC
	CBZ	R0, heir
	MOVD	R0, ret+8(FP)
	RET

heir:	// From here on only registers may be used.
	MOVD	R9, R0
	MOVD	$0, R1
	MOVD	$0, R2
	MOVD	$SYS_dup3, R8
	SVC
	MOVD	$1, R0
	MOVD	$0xffffffff, R1
	MOVD	$0, R2
	MOVD	$SYS_close_range, R8
	SVC
	CBNZ	R0, exit	// it must not keep the node's files open
	MOVD	$SYS_setsid, R8
	SVC
	MOVD	$0, R0
	MOVD	$0, R1	// nothing is ever written, so there is no buffer
	MOVD	$1, R2
	MOVD	$SYS_read, R8
	SVC

exit:
	MOVD	$0, R0
	MOVD	$SYS_exit, R8
	SVC
	B	exit
