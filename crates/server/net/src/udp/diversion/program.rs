//! The BPF program, which sees every packet that a device receives.
//!
//! It builds a record of a UDP packet's [flow] and payload. If the packet is routed to a thread and its flow is
//! known, the record goes into that thread's ring and the packet is dropped. It checks no checksum, since the
//! transport authenticates each packet.

use super::flow;
use super::instructions::Size::{U8, U32};
use super::instructions::Test::{Above, Below, Equal, Unequal};
use super::instructions::*;
use crate::udp::batch::SLOT;
use crate::udp::steering::Steering;
use aya::maps::MapData;
use aya_obj::generated::bpf_func_id::{self, BPF_FUNC_map_lookup_elem, BPF_FUNC_ringbuf_output};

pub struct Maps {
    /// One buffer for each core, since a record does not fit on a program's stack.
    pub record: MapData,
    pub flows: MapData,
    pub rings: Vec<MapData>,
}

/// What differs between the kernel's hooks.
pub struct Dialect {
    pub load_bytes: bpf_func_id,
    pub pass: i32,
    pub drop: i32,
    /// Where the context says that a packet is several that have been joined, if it can be.
    pub segment_size_at: Option<i16>,
}

const RESULT: Register = Register(0);
const ARGUMENT: [Register; 4] = [Register(1), Register(2), Register(3), Register(4)];
/// It shares its register with the first argument.
const FIELD: Register = Register(1);
const CONTEXT: Register = Register(6);
const RECORD: Register = Register(7);
/// Where the packet's next field is.
const AT: Register = Register(8);
const PAYLOAD_LEN: Register = Register(9);
const STACK: Register = Register(10);

/// Where on the stack a few bytes of the packet are examined.
const PEEKED: i16 = -16;
const ETHER_TYPE_AT: i32 = 12;
const IP_AT: i32 = 14;
const PAYLOAD_IN_RECORD: i16 = flow::IPV6_LEN as i16;
const UDP_HEADER_LEN: i32 = 8;
const BPF_RB_NO_WAKEUP: i32 = 1;

pub fn assemble(maps: &Maps, Steering { kind, offset }: Steering, dialect: &Dialect) -> Code {
    let [first, second, third, fourth] = ARGUMENT;
    let pass = || exit_with(dialect.pass);
    let require = |register, test, value| unless(register, test, value, pass());
    let require_field = |size, base, at, value| {
        [load(size, FIELD, base, at), require(FIELD, Equal, value)].concat()
    };
    // It copies `len` bytes from `AT` in the packet.
    let copy = |(base, at), len: Operand| {
        let arguments =
            [set(first, CONTEXT), set(second, AT), set_to_sum(third, base, at), set(fourth, len)];
        [arguments.concat(), call(dialect.load_bytes), require(RESULT, Equal, 0)].concat()
    };
    let look_up = |map, (base, at)| {
        let arguments = [set_to_map(first, map), set_to_sum(second, base, at)];
        [arguments.concat(), call(BPF_FUNC_map_lookup_elem), require(RESULT, Unequal, 0)].concat()
    };
    let copy_flow = |at: i32, len: i32| {
        [set(AT, IP_AT + at), copy((RECORD, 0), len.into()), add(AT, len)].concat()
    };
    let in_ip = |at: i16| PEEKED + (IP_AT - ETHER_TYPE_AT) as i16 + at;

    let (has_no_options, fragment_bits) = (0x45, 0x3fff);
    let padding = (flow::IPV4_LEN..flow::IPV6_LEN).step_by(4);
    let ipv4 = [
        require(FIELD, Equal, libc::ETH_P_IP),
        require_field(U8, STACK, in_ip(0), has_no_options),
        require_field(U8, STACK, in_ip(9), libc::IPPROTO_UDP),
        load_big_endian_u16(FIELD, STACK, in_ip(6)),
        and(FIELD, fragment_bits),
        require(FIELD, Equal, 0),
        copy_flow(12, flow::IPV4_LEN as i32),
        padding.flat_map(|at| store_zero_u32(RECORD, at as i16)).collect(),
    ];
    let ipv6 = [
        require_field(U8, STACK, in_ip(6), libc::IPPROTO_UDP),
        copy_flow(8, flow::IPV6_LEN as i32),
    ];
    let rings = maps.rings.iter().enumerate().flat_map(|(thread, ring)| {
        let deliver = [
            set_to_map(first, ring),
            set(second, RECORD),
            set_to_sum(third, PAYLOAD_LEN, PAYLOAD_IN_RECORD),
            set(fourth, BPF_RB_NO_WAKEUP),
            call(BPF_FUNC_ringbuf_output),
            require(RESULT, Equal, 0),
            exit_with(dialect.drop),
        ];
        unless(FIELD, Unequal, thread as i32, deliver.concat())
    });
    [
        set(CONTEXT, first),
        dialect.segment_size_at.map(|at| require_field(U32, CONTEXT, at, 0)).unwrap_or_default(),
        store_zero_u32(STACK, PEEKED),
        look_up(&maps.record, (STACK, PEEKED)),
        set(RECORD, RESULT),
        // The flow.
        set(AT, ETHER_TYPE_AT),
        copy((STACK, PEEKED), 12.into()),
        load_big_endian_u16(FIELD, STACK, PEEKED),
        choose(FIELD, Equal, libc::ETH_P_IPV6, ipv6.concat(), ipv4.concat()),
        look_up(&maps.flows, (RECORD, 0)),
        // The payload, after UDP's length and checksum.
        copy((STACK, PEEKED), 2.into()),
        add(AT, 4),
        load_big_endian_u16(PAYLOAD_LEN, STACK, PEEKED),
        add(PAYLOAD_LEN, -UDP_HEADER_LEN),
        require(PAYLOAD_LEN, Below, SLOT as i32),
        require(PAYLOAD_LEN, Above, offset as i32),
        copy((RECORD, PAYLOAD_IN_RECORD), PAYLOAD_LEN.into()),
        // Its thread.
        require_field(U8, RECORD, PAYLOAD_IN_RECORD, kind.into()),
        load(U8, FIELD, RECORD, PAYLOAD_IN_RECORD + offset as i16),
        rings.collect(),
        pass(),
    ]
    .concat()
}
