//! A real nginx in front of a lab's hosts, with the configuration that is shipped.

use crate::lab::{Lab, root, tool, until};
use ironfield_loadtest::cluster::ChildGuard;
use std::process::Command;

pub struct Nginx {
    pub url: String,
    _process: ChildGuard,
}

impl Nginx {
    pub fn start(lab: &mut Lab) -> Nginx {
        let address = lab.ports.claim().unwrap();
        let mut site = std::fs::read_to_string(root().join("deploy/nginx.conf")).unwrap();
        for (id, server) in &lab.servers {
            site = site.replace(&format!("10.0.0.{id}:7000"), &server.api.to_string());
        }
        let site = site
            .replace("listen 443", &format!("listen {address}"))
            .replace("127.0.0.1:7080", &lab.ports.claim().unwrap().to_string())
            .replace("/etc/nginx/watch.crt", "keys/node.pem")
            .replace("/etc/nginx/watch.key", "keys/node.pem")
            .replace("/etc/ironfield/", "")
            .replace("/var/cache/nginx/", "");
        let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
        let temporary = temporary.map(|kind| format!("{kind}_temp_path {kind};")).concat();
        let main =
            "daemon off; master_process off; pid nginx.pid; events { worker_connections 2000; }";
        std::fs::write(lab.path("nginx.conf"), format!("{main} http {{ {temporary}\n{site} }}"))
            .unwrap();
        // Many systems allow 1,024 descriptors at first, and with no master process nginx raises no limit.
        let mut nginx = Command::new("sh");
        nginx.args(["-c", r#"ulimit -Sn "$(ulimit -Hn)" && exec "$0" "$@""#]);
        nginx.arg(tool("nginx").get_program());
        nginx.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(lab.path(""));
        let mut process = lab.spawn(nginx, "nginx");
        until("nginx listens", || {
            assert!(process.is_running(), "{:?}", std::fs::read_to_string(lab.path("nginx.log")));
            std::net::TcpStream::connect(address).ok()
        });
        Nginx { url: format!("https://{address}"), _process: process }
    }
}
