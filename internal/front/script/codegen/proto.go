package codegen

import (
	"unsafe"

	lua "github.com/yuin/gopher-lua"
)

// Proto is a compiled function. It never changes, so many threads may run it at once.
type Proto struct {
	Code      []Instruction
	Lines     []int32 // of each instruction
	Constants []lua.LValue
	Functions []*Proto // those defined inside it
	Upvalues  []Upvalue

	Parameters, Registers int
	Variadic              bool
}

// Bytes is about the memory that it takes, with the functions inside it.
func (p *Proto) Bytes() int {
	const boxBytes = 16 // of a constant's value
	bytes := int(unsafe.Sizeof(*p)) + room(p.Code) + room(p.Lines) + room(p.Constants) + room(p.Functions) + room(p.Upvalues)
	for _, k := range p.Constants {
		text, _ := k.(lua.LString)
		bytes += boxBytes + len(text)
	}
	for _, f := range p.Functions {
		bytes += f.Bytes()
	}
	return bytes
}

func room[T any](s []T) int { return cap(s) * int(unsafe.Sizeof(s[0])) }

// Upvalue says where a closure finds a variable of the function that makes it: in a register, or among that one's upvalues.
type Upvalue struct {
	InRegister bool
	Index      int
}

// Instruction is one step of a register machine much like Lua 5.1's.
type Instruction struct {
	Op   Op
	A    uint8
	B, C int32
}

// Op is what an instruction does. Below, R[x] is a register, K[x] a constant and U[x] an upvalue.
// RK[x] is R[x], or K[^x] if x is negative.
type Op uint8

// The operations.
const (
	Move       Op = iota // R[A] = RK[B]
	LoadNil              // R[A] to R[B] = nil
	LoadFalse            // R[A] = false, and skip the next instruction
	GetUpvalue           // R[A] = U[B]
	SetUpvalue           // U[B] = R[A]
	GetGlobal            // R[A] = _G[RK[B]]
	SetGlobal            // _G[RK[B]] = R[A]
	GetField             // R[A] = R[B][RK[C]]
	SetField             // R[A][RK[B]] = RK[C]
	GetMethod            // R[A], R[A+1] = R[B][RK[C]], R[B]
	NewTable             // R[A] = a table with room for B items and C other fields
	SetItems             // the items of R[A] after the first C = the B registers after R[A]

	Add // R[A] = RK[B] + RK[C], and so on
	Subtract
	Multiply
	Divide
	Modulo
	Power
	Negate // R[A] = -RK[B]
	Not    // R[A] = not RK[B]
	Length // R[A] = #RK[B]
	Concat // R[A] = RK[B] .. RK[C]

	Jump        // to B
	Equal       // skip the next instruction unless (RK[B] == RK[C]) is A, where 1 is true
	Less        // likewise
	LessOrEqual // likewise
	Test        // skip the next instruction unless the truth of RK[B] is A

	ForPrepare // check the start, limit and step at R[A], and jump to the ForNumber at B
	ForNumber  // step R[A]; within the limit, copy it to R[A+3] and jump to B
	ForEach    // C registers from R[A+3] = R[A](R[A+1], R[A+2]); unless R[A+3] is nil, copy it to R[A+2] and jump to B

	Call       // C registers from R[A] = R[A](the B registers after it)
	TailCall   // return R[A](the B registers after it); a Return follows, for a builtin's results
	Return     // the B registers from R[A]
	Vararg     // B registers from R[A] = ...
	PackVararg // R[A] = a table of ..., with their number as n
	Closure    // R[A] = a closure of Functions[B]
	Close      // closures get their own copies of the registers from R[A] on
)

// All is a count of registers that means as many as there are: a call or "..." leaves
// its values at the top of the stack, and the next instruction takes them.
const All = -1
