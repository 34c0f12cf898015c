//! Reads the blocks of a PEM file, and fails where a parser would pass over one.

use pem::Pem;

const BEGIN: &str = "-----BEGIN";
const END: &str = "-----END";

/// The file's blocks, of which there is at least one. Text between them is ignored.
pub fn blocks(file: &[u8]) -> Result<Vec<Pem>, String> {
    if file.contains(&0) {
        return Err(
            "it is UTF-16, or binary like a .cer or .pfx file; save it as PEM in UTF-8".into()
        );
    }
    let text = String::from_utf8_lossy(file);
    let parse = |(index, (at, _)): (usize, (usize, &str))| {
        let rest = &text[at..];
        let block = &rest[..rest[1..].find(BEGIN).map_or(rest.len(), |next| next + 1)];
        let block =
            Vec::from_iter(block.split(['\r', '\n']).map(str::trim).filter(|it| !it.is_empty()));
        if block.iter().any(|line| line.contains("ENCRYPTED") && line.contains([' ', ':'])) {
            return Err("its key is encrypted; remove the password with `openssl pkey`".into());
        }
        let number = index + 1;
        pem::parse(block.join("\n"))
            .map_err(|why| format!("block {number} is cut short or damaged: {why}"))
    };
    let blocks = text.match_indices(BEGIN).enumerate().map(parse).collect::<Result<Vec<_>, _>>()?;
    match text.matches(END).count() {
        0 => Err(format!("it is not PEM, since no line begins with {BEGIN}")),
        ends if ends > blocks.len() => Err(format!("a block has lost its line {BEGIN}")),
        _ => Ok(blocks),
    }
}
