# The certificate expiry metric ignored the issuers

**Found by** an independent tester of the operator's tools (a model), as a lead. A developer (a model) confirmed it with a unit test.

**How it showed.** With an authority or an intermediate certificate that expired before the node's, the expiry was still that of the node's,
so `WorthwiseCertificateExpiring` would fire too late. A private key before the certificate in the same file gave NaN.

**Cause.** Only the first PEM block of `tls.certificate_file` was read.

**Fix.** `CertificateExpiry` follows the signatures from that certificate to `tls.ca_file`, and takes the earliest expiry.
An old authority that remains in the file during a rotation does not count.

**Tests.** `InvalidCertificateTest.expiry*`.

**Cost.** A few signature checks at the start.
