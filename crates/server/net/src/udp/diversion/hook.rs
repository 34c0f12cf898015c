//! Loads the program, and attaches it to a network device.
//!
//! A device has room for only one XDP program, and not every driver runs one. So the other hosts of a machine attach
//! theirs to the next hook, TCX, which takes any number. The kernel has then made a buffer for the packet, and no more.

use super::failure::{Failure, root_cause};
use super::program::{self, Dialect, Maps};
use crate::udp::steering::Steering;
use aya::programs::links::{FdLink, LinkOrder};
use aya::programs::tc::TcAttachOptions;
use aya::programs::{Program, SchedClassifier, TcAttachType, Xdp, XdpMode};
use aya::{Ebpf, EbpfLoader};
use aya_obj::generated::bpf_func_id::{BPF_FUNC_skb_load_bytes, BPF_FUNC_xdp_load_bytes};
use object::write::{Object, Symbol, SymbolSection};
use object::{Architecture, BinaryFormat, Endianness, SectionKind};
use object::{SymbolFlags, SymbolKind, SymbolScope};
use std::io;

const NAME: &str = "ironfield";

const XDP: Dialect =
    Dialect { load_bytes: BPF_FUNC_xdp_load_bytes, pass: 2, drop: 1, segment_size_at: None };

/// A packet that passes goes on to the next host's program.
const TCX: Dialect =
    Dialect { load_bytes: BPF_FUNC_skb_load_bytes, pass: -1, drop: 2, segment_size_at: Some(176) };

pub fn attach(device: &str, maps: &Maps, steering: Steering) -> io::Result<FdLink> {
    if device.contains('\0') {
        return Err(io::Error::other(format!("{device:?} cannot name a network device")));
    }
    let parse = |section, dialect| parse(section, &program::assemble(maps, steering, dialect));
    let xdp = || -> Result<FdLink, Failure> {
        let mut file = parse("xdp.frags", &XDP)?;
        let program: &mut Xdp = program_in(&mut file).try_into()?;
        program.load()?;
        let link = program.attach(device, XdpMode::Driver)?;
        // This detaches it again unless it has a link, without which it would outlive a killed process.
        Ok(program.take_link(link)?.try_into()?)
    };
    let tcx = || -> Result<FdLink, Failure> {
        let mut file = parse("classifier", &TCX)?;
        let program: &mut SchedClassifier = program_in(&mut file).try_into()?;
        program.load()?;
        let last = TcAttachOptions::TcxOrder(LinkOrder::last());
        let link = program.attach_with_options(device, TcAttachType::Ingress, last)?;
        Ok(program.take_link(link)?.try_into()?)
    };
    xdp().or_else(|error| {
        let why = root_cause(&*error);
        let link = tcx().map_err(|error| {
            io::Error::other(format!(
                "cannot attach to {device}, which needs CAP_BPF and CAP_NET_ADMIN. \
                 XDP (Linux 5.18): {why}. TCX (Linux 6.6): {}",
                root_cause(&*error)
            ))
        })?;
        tracing::info!(device, why, "receiving through TCX on a device, and not XDP");
        Ok(link)
    })
}

/// `aya` takes a program as a compiler would leave it, in an ELF file whose section names its hook.
fn parse(section: &str, code: &[u8]) -> Result<Ebpf, Failure> {
    let mut file = Object::new(BinaryFormat::Elf, Architecture::Bpf, Endianness::Little);
    let section = file.add_section(Vec::new(), section.into(), SectionKind::Text);
    let value = file.append_section_data(section, code, 8);
    file.add_symbol(Symbol {
        name: NAME.into(),
        value,
        size: code.len() as u64,
        kind: SymbolKind::Text,
        scope: SymbolScope::Dynamic,
        weak: false,
        section: SymbolSection::Section(section),
        flags: SymbolFlags::None,
    });
    let licence = file.add_section(Vec::new(), "license".into(), SectionKind::Data);
    file.append_section_data(licence, b"MIT OR Apache-2.0\0", 1);
    Ok(EbpfLoader::new().btf(None).load(&file.write()?)?)
}

fn program_in(file: &mut Ebpf) -> &mut Program {
    file.program_mut(NAME).expect("the file has that symbol")
}
