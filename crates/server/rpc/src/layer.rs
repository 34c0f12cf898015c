//! What makes a type a layer of a node.

/// Gives a layer the methods by which it calls other nodes, and access to the layers below it.
///
/// `layer!(Upper: field: Lower, Lowest)` says that `Upper` keeps `Lower` in that field. A call that is meant for this very
/// node is served directly, so a layer can make only the calls that it or a lower one serves.
#[macro_export]
macro_rules! layer {
    ($layer:ty $(: $field:ident: $below:ty $(, $lower:ty)*)?) => {
        impl AsRef<$layer> for $layer {
            fn as_ref(&self) -> &$layer {
                self
            }
        }

        $(
            impl std::ops::Deref for $layer {
                type Target = $below;

                fn deref(&self) -> &$below {
                    &self.$field
                }
            }

            impl AsRef<$below> for $layer {
                fn as_ref(&self) -> &$below {
                    self
                }
            }

            $(
                impl AsRef<$lower> for $layer {
                    fn as_ref(&self) -> &$lower {
                        self
                    }
                }
            )*
        )?

        const _: () = {
            use ironfield_protocol::{CellId, NodeInfo};
            use ironfield_server_archive::Blob;
            use $crate::call::Rpc;
            use $crate::error::Result;
            use $crate::transfer::Transfer;

            impl $layer {
                /// Calls one node, which may be this one.
                pub async fn call<R: Rpc>(&self, to: &NodeInfo, request: &R) -> Result<R::Response>
                where
                    Self: AsRef<R::Server>,
                {
                    if self.is_me(to) {
                        return request.clone().handle(self.as_ref()).await;
                    }
                    self.call_at(&self.target(to)?, request).await
                }

                /// Calls all of `nodes` at once, and returns their responses in the same order.
                pub async fn call_each<R: Rpc>(&self, nodes: &[NodeInfo], request: &R) -> Vec<Result<R::Response>>
                where
                    Self: AsRef<R::Server>,
                {
                    futures_util::future::join_all(nodes.iter().map(|node| self.call(node, request))).await
                }

                /// Calls any host of `cell` that answers. If this node is such a host, it answers itself.
                pub async fn call_cell<R: Rpc>(&self, cell: CellId, request: &R) -> Result<R::Response>
                where
                    Self: AsRef<R::Server>,
                {
                    if self.is_host_of(cell) {
                        return request.clone().handle(self.as_ref()).await;
                    }
                    self.call_any_host(cell, request).await
                }

                /// Makes a transfer with one node, which may be this one.
                pub async fn transfer<T: Transfer>(&self, to: &NodeInfo, request: T, sent: Option<Blob>) -> Result<Option<Blob>>
                where
                    Self: AsRef<T::Server>,
                {
                    if self.is_me(to) {
                        return request.handle(self.as_ref(), sent).await;
                    }
                    self.transfer_at(&self.target(to)?, &request, sent).await
                }

                /// Makes a transfer with any host of `cell` that answers. If this node is such a host, it answers itself.
                pub async fn transfer_in<T: Transfer>(&self, cell: CellId, request: T, sent: Option<Blob>) -> Result<Option<Blob>>
                where
                    Self: AsRef<T::Server>,
                {
                    if self.is_host_of(cell) {
                        return request.handle(self.as_ref(), sent).await;
                    }
                    let (request, sent) = (&request, &sent);
                    let at = |to| async move { self.transfer_at(&to, request, sent.clone()).await };
                    self.at_any_host_of(cell, at).await
                }
            }
        };
    };
}

layer!(crate::peers::Peers);
