//! The few BPF instructions that the program uses (RFC 9669). Stable Rust cannot compile to BPF, and a program in C
//! would make everybody's build need clang.

use aya::maps::MapData;
use aya_obj::generated::bpf_func_id;
use std::os::fd::{AsFd, AsRawFd};

/// The bytes of some instructions, each of which has eight.
pub type Code = Vec<u8>;

#[derive(Clone, Copy)]
pub struct Register(pub u8);

/// A register's value or a constant.
pub enum Operand {
    Register(Register),
    Constant(i32),
}

impl From<Register> for Operand {
    fn from(register: Register) -> Operand {
        Operand::Register(register)
    }
}

impl From<i32> for Operand {
    fn from(constant: i32) -> Operand {
        Operand::Constant(constant)
    }
}

#[derive(Clone, Copy)]
pub enum Size {
    U32 = 0x00,
    U16 = 0x08,
    U8 = 0x10,
}

#[derive(Clone, Copy)]
pub enum Test {
    Equal = 0x10,
    Above = 0x20,
    Unequal = 0x50,
    Below = 0xa0,
}

const NONE: Register = Register(0);

fn instruction(opcode: u8, to: Register, from: Register, offset: i16, constant: i32) -> Code {
    [&[opcode, to.0 | from.0 << 4][..], &offset.to_le_bytes(), &constant.to_le_bytes()].concat()
}

fn operation(opcode: u8, to: Register, operand: impl Into<Operand>, offset: i16) -> Code {
    match operand.into() {
        Operand::Register(from) => instruction(opcode | 0x08, to, from, offset, 0),
        Operand::Constant(constant) => instruction(opcode, to, NONE, offset, constant),
    }
}

pub fn set(to: Register, value: impl Into<Operand>) -> Code {
    operation(0xb7, to, value, 0)
}

pub fn add(to: Register, value: i32) -> Code {
    operation(0x07, to, value, 0)
}

pub fn and(to: Register, mask: i32) -> Code {
    operation(0x57, to, mask, 0)
}

pub fn set_to_sum(to: Register, base: Register, offset: i16) -> Code {
    [set(to, base), add(to, offset.into())].concat()
}

pub fn set_to_map(to: Register, map: &MapData) -> Code {
    let (is_descriptor, descriptor) = (Register(1), map.fd().as_fd().as_raw_fd());
    [instruction(0x18, to, is_descriptor, 0, descriptor), vec![0; 8]].concat()
}

pub fn load(size: Size, to: Register, base: Register, offset: i16) -> Code {
    instruction(0x61 | size as u8, to, base, offset, 0)
}

pub fn load_big_endian_u16(to: Register, base: Register, offset: i16) -> Code {
    [load(Size::U16, to, base, offset), instruction(0xdc, to, NONE, 0, 16)].concat()
}

pub fn store_zero_u32(base: Register, offset: i16) -> Code {
    instruction(0x62, base, NONE, offset, 0)
}

/// Its arguments are registers 1 to 5, which it overwrites. Its result is in register 0.
pub fn call(helper: bpf_func_id) -> Code {
    instruction(0x85, NONE, NONE, 0, helper as i32)
}

pub fn exit_with(value: i32) -> Code {
    [set(Register(0), value), instruction(0x95, NONE, NONE, 0, 0)].concat()
}

fn count(code: &Code) -> i16 {
    (code.len() / 8) as i16
}

/// Runs `body` unless the test holds.
pub fn unless(register: Register, test: Test, value: i32, body: Code) -> Code {
    [operation(0x05 | test as u8, register, value, count(&body)), body].concat()
}

/// Runs `then` if the test holds, and `otherwise` if not.
pub fn choose(register: Register, test: Test, value: i32, then: Code, otherwise: Code) -> Code {
    let skip = instruction(0x05, NONE, NONE, count(&then), 0);
    [unless(register, test, value, [otherwise, skip].concat()), then].concat()
}
