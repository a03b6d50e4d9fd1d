// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import { Certificate, ICertdaVerifier, SubjectKind } from "../ICertdaVerifier.sol";
import { Blake3 } from "./Blake3.sol";
import { Bls12381 } from "./Bls12381.sol";
import { Borsh } from "./Borsh.sol";

/// @notice Parses the files and builds the vote message of docs/protocol.md. It checks no signature.
library CertificateFiles {
    using Borsh for bytes;

    uint8 internal constant CERTIFICATE_KIND = 0;
    uint8 internal constant RANGE_PROOF_KIND = 3;

    uint256 private constant HEADER_BYTES = 40;

    /// Checks the file's header. Returns its version and its body.
    function openFile(
        bytes calldata file,
        bytes32 networkId,
        uint8 fileKind
    ) internal pure returns (uint8 version, bytes calldata body) {
        require(file.readBytes(0, 6) == "certda", ICertdaVerifier.WrongMagic());
        version = uint8(bytes1(file.readBytes(6, 1)));
        require(version == 1 || version == 2, ICertdaVerifier.UnsupportedVersion(version));
        bytes32 actualNetworkId = file.readBytes(7, 32);
        require(actualNetworkId == networkId, ICertdaVerifier.WrongNetwork(actualNetworkId));
        require(uint8(bytes1(file.readBytes(39, 1))) == fileKind, ICertdaVerifier.Malformed());
        return (version, file[HEADER_BYTES:]);
    }

    /// Parses the certificate at the start of `body` into `certificate`.
    /// Returns the certificate's part from its bitmap's length on, and what follows that in `body`.
    function readCertificate(
        bytes calldata body,
        Certificate memory certificate
    ) internal pure returns (bytes calldata votes, bytes calldata rest) {
        uint256 end = readSubject(body, certificate);
        certificate.subjectHash = hashSubject(body[:end]);
        certificate.timestampMs = body.readInteger(end, 8);
        certificate.epoch = body.readInteger(end + 10, 2);
        uint256 length = 4 + body.readInteger(end + 8, 2) + Bls12381.SIGNATURE_BYTES;
        return (body.readSlice(end + 8, length), body[end + 8 + length:]);
    }

    /// `votes` is the bitmap's length, the epoch, the bitmap and the signature, and nothing else.
    function splitVotes(
        bytes calldata votes
    ) internal pure returns (bytes calldata signers, bytes calldata signature) {
        signers = votes.readSlice(4, votes.readInteger(0, 2));
        signature = votes.readSlice(4 + signers.length, Bls12381.SIGNATURE_BYTES);
        uint256 length = 4 + signers.length + Bls12381.SIGNATURE_BYTES;
        require(votes.length == length, ICertdaVerifier.Malformed());
    }

    /// Parses the subject at the start of `headers` into `header`, and returns what follows it.
    /// It must be the header that `header` names as its predecessor.
    function readPredecessor(
        bytes calldata headers,
        Certificate memory header
    ) internal pure returns (bytes calldata) {
        bytes32 expectedHash = header.previousHeaderHash;
        uint256 end = readSubject(headers, header);
        require(hashSubject(headers[:end]) == expectedHash, ICertdaVerifier.WrongAncestor());
        return headers[end:];
    }

    function encodeVoteMessage(
        Certificate memory certificate,
        bytes32 networkId
    ) internal pure returns (bytes memory) {
        return
            abi.encodePacked(
                hex"0e000000",
                "certda/v1/vote",
                networkId,
                Borsh.encodeU64(certificate.epoch),
                certificate.kind,
                certificate.subjectHash,
                Borsh.encodeU64(certificate.timestampMs)
            );
    }

    function hashSubject(bytes calldata subject) private pure returns (bytes32) {
        return Blake3.hashMessage(abi.encodePacked(hex"11000000", "certda/v1/subject", subject));
    }

    /// Returns the subject's length.
    function readSubject(
        bytes calldata body,
        Certificate memory certificate
    ) private pure returns (uint256) {
        uint8 kind = uint8(bytes1(body.readBytes(0, 1)));
        require(kind <= uint8(type(SubjectKind).max), ICertdaVerifier.Malformed());
        certificate.kind = SubjectKind(kind);
        certificate.appId = body.readBytes(1, 32);
        if (certificate.kind == SubjectKind.State) {
            certificate.sequence = body.readInteger(33, 8);
            certificate.previousHeaderHash = body.readBytes(41, 32);
            certificate.blobId = body.readBytes(73, 32);
            certificate.stateRoot = body.readBytes(105, 32);
            return 137;
        }
        certificate.blobId = body.readBytes(33, 32);
        if (certificate.kind == SubjectKind.Blob) return 65;
        certificate.proofBlobId = body.readBytes(65, 32);
        return 97;
    }
}
