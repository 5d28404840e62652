# Certificates with a byte order mark were refused obscurely

An independent tester, a model, found it by saving each PEM file as PowerShell does. Three readers went round the decoder that other files use: a client's certificate, a gateway's, and `SSL_CERT_FILE`.

All now use `identity.LoadCertificate` or `identity.SystemAuthorities`. `TestCertificatesAreReadAsWindowsSavesThem` shows it, for UTF-8 and UTF-16.
